# After an accepted loss, new events were never committed

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** 9 of 20 requests got 200, and none became visible.
- **Cause:** partitions that the queue had sealed or deleted stayed active in the restored metadata.
- **Fix:** `finish-restore` drains them, and adopts the partitions that only the queue has.
- **Test:** `TestForcedRestoreStoresWhatTheQueueHasAndEveryRetry`.
