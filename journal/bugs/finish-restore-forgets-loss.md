# A later restore resumed garbage collection after an accepted loss

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the only pack of 900 skipped events was deleted without `resume-gc`.
- **Cause:** the loss was known only in memory, and every restore stored the same reason for the suspension.
- **Fix:** the loss is stored before the first skip. A restore renames a suspension that it finds, and ends only its own.
- **Test:** `TestLosslessRestoreKeepsTheSuspensionOfAnEarlierOne`, `TestRestoreNamesNoDeletedPack`.
