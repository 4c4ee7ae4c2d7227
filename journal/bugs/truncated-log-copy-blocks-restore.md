# One truncated copy of the change log made a restore report a gap

- **Found by** an independent test of the operator's tools, and for checkpoints by a review of the design.
- **Symptom:** 6 of 12 attempts failed with `the change log has a gap`, although each object had an intact copy. The manual then advises `--stop-at-gap`, which drops every later commit.
- **Cause:** the size of the copy that was listed last stood for all copies, so the intact one was read truncated too. The listing of checkpoints did the same, which cost a scan.
- **Fix:** each copy is read with its own size. Copies of unequal size cause a new backup. A checkpoint is read from its largest copies.
- **Cost:** none.
- **Tests:** `TestRestoreReadsEveryChangeOrRefusesWithStoresDownAndACopyTruncated`, `TestTruncatedCopyCausesANewBackup`, `TestTruncatedCopyDoesNotHideTheIntactOne`.
