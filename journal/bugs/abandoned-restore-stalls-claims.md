# An abandoned attempt at a restore stalled the deduplicators

- **Found by** `TestRestoreFromAnEarlierDownloadIsRefusedAndDestroysNothing`.
- **Symptom:** after a refused restore and then a lossless one, every claim timed out.
- **Cause:** partitions that the first file lacked counted as deleted, so a running deduplicator moved past them permanently.
- **Fix:** they count as deleted only once the restore is finished.
- **Test:** that one, and `TestPartitionThatAnUnfinishedRestoreLacksIsNotDeleted`.
