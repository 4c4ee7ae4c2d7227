# A restore ignored partitions that were newer than its file

- **Found by** an independent model tester.
- **Symptom:** after a queue node was added, a restore from an earlier download kept 100 of 5,100 events and reported no loss.
- **Cause:** `finish-restore` checked only the partitions that the file named, and skipped deleted ones.
- **Fix:** it lists the change log and each queue node's replicas, and refuses what the file lacks.
- **Test:** `TestRestoreFromAnEarlierDownloadIsRefusedAndDestroysNothing`.
