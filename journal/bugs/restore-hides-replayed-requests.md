# After a restore, queries omitted deferred requests that had been visible

- **Found by:** An independent test of restores. `03c4b5ae` has it too.
- **Symptom:** A backfill was deferred, replayed and counted. The metastore was lost before the change log had the replay. After a lossless restore, 69 queries in 4.9 s got 200 with 0 of 1,000 events. Nothing was lost for good.
- **Cause:** `findCompleteSnapshot` compared only queue positions, and a deferred record counts as committed.
- **Fix:** The restore also stores, for each partition, an offset that follows the queue's end and every deferred record. A catalog refuses a tenant's listings while that tenant has a deferred record before it.
  The queue's ends alone do not suffice, since a partition can be deleted or have lost its records. Nor does the revision of the record's entry, since a record can move to a new pack.
- **Cost:** After a restore, such a tenant gets 503 until a compactor has replayed those records, also if they were never visible. One more scan of the entries in a restore.
- **Test:** `TestListingIsRefusedWhileItsTenantHasADeferredRecordFromBeforeARestore`, `TestRestoreBoundsTheDeferredRecordsOfAPartitionThatHasLostItsRecords`.
