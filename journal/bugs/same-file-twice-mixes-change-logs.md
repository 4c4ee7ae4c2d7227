# Two restores wrote one change log

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after one file was restored twice, a later restore kept 300 of 1,200 events and reported no loss.
- **Cause:** both restores kept the log's ID and issued the same revisions.
- **Fix:** `finish-restore` draws a new log ID, and claims its generation with a marker in the bucket. It refuses a generation that is taken. A download raises the file above every marker.
- **Cost:** `finish-restore` needs write access to the bucket.
- **Test:** `TestEachFinishedRestoreHasItsOwnRevisionsAndPartitionIDs`, `TestHistoriesBeforeTheOldestBackupArePruned`.
