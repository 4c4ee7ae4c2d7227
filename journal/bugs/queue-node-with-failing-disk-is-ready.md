# A queue node that could not write was ready

- **Found by:** An independent model tester of the queue.
- **Symptom:** After 165 failed writes, `/readyz` was 200, and stopping the next node failed all ingest.
- **Cause:** Readiness covered only the rejoin gate, and counted a copy before its sync.
- **Fix:** It also fails after a failed write, a sync of over 10 s, without space, and until the copy is synced. `zorvane_queue_wal_unsynced_seconds` has an alert.
- **Test:** `TestNodeIsNotReadyWhileItsWritesFail`, `TestReplicaIsRejoiningUntilItsCopyIsSynced`.
