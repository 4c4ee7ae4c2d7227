# After a second lossy restore, resent requests were never stored

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** one backup was restored twice with `--accept-data-loss`, and clients resent after each. The second resend got 200, and stayed invisible.
- **Cause:** only a later loss could void the claim of a resent copy, because offsets can be reused. The second restore recorded its losses in the order of the partitions, so the resent copy's could come first.
- **Fix:** the queue does not reuse the offsets that a restore skips. Such a loss is marked, and voids a claim whatever its index.
- **Cost:** one optional field in `config/losses`.
- **Tests:** `TestResentCopyWinsAfterTheSameBackupIsRestoredTwice`, `TestTrimmedRecordsWithoutACommitAreRecordedAsSkipped`.
