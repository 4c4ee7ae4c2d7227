# A rollback to before the log's start went unnoticed

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** 100 of 600 events were visible, and 4 of 5 packs were deleted.
- **Cause:** a store whose log had not started was never compared with the bucket.
- **Fix:** it is compared with the markers and with its log's objects. A queue that is trimmed past the commit also halts it.
- **Test:** `TestRollbackToBeforeTheLogStartedIsDetected`.
