# After a restore, queries omit deferred requests that were visible (open)

- **Found by:** An independent test of restores. `03c4b5ae` has it too.
- **Symptom:** A backfill was deferred, replayed and counted. The metastore was lost before the change log had the replay. After a lossless restore, 69 queries in 4.9 s got 200 with 0 of 1,000 events. Nothing was lost for good.
- **Cause:** `findCompleteSnapshot` compares only queue positions, and a deferred record counts as committed.
- **Fix:** None yet. It must wait for the deferred records below the restore's queue ends, and for each tenant separately, or one tenant's record would stop every query.
- **Test:** None yet.
