# `finish-restore` ended a suspension by the operator

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `suspend-gc` succeeded during a lossless restore, but objects were deleted after `finish-restore`.
- **Cause:** since 9b28f61, `suspend-gc` kept the reason of the restore, which a lossless finish deletes.
- **Fix:** it replaces that reason while the restore is unfinished. A finish with losses still suspends expiry.
- **Cost:** none.
- **Test:** `TestLosslessRestoreKeepsASuspensionRequestedDuringIt`.
