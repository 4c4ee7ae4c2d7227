# Garbage collection deleted the files of a valid tail cursor

- **Found by:** an independent model tester of storage.
- **Symptom:** With a grace period of 5 s, a cursor of age 25 s got 500 `file_not_found`.
- **Cause:** A tail reads replaced files, and garbage collection did not know of tails.
- **Fix:** Objects that were added after the oldest pinned snapshot are kept. An unpinned position whose replaced file is gone gets `tail_position_expired`.
- **Cost and limits:** A tail that falls behind delays the deletion of every tenant's recent objects by up to an hour.
- **Test:** `TestReplacedObjectIsKeptWhileATailPinsIt`, `TestTailReportsOnlyALiveFileAsLost`.
