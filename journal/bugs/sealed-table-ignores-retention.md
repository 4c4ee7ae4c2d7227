# A table's own retention was ignored once its files were sealed

- **Found by** an independent test of the operator's tools.
- **Symptom:** with a retention of 40 s, the tables `debug` and `spans` had all 100 rows after 121 s. Their sealed files stayed visible and billed until the retention of `logs` ended.
- **Cause:** `getSectionBounds` built a segment without its table, and the zero table is `logs`. Every storage test used `logs`.
- **Fix:** the segment is a copy of the section's. Retention keeps no state about sealed files, so the first sweep after the upgrade expires what was kept. The storage tests now use a named table with its own retention.
- **Cost:** none.
- **Tests:** `TestLoweredRetentionHidesSealedFilesWithoutUnsealingThem`, `TestExpiryAndTenantDeletionRemoveSealedPacks`.
