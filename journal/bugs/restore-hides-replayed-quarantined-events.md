# After a restore, queries omit replayed events of a quarantined record (open)

- **Found by:** An independent test of the restore.
- **Symptom:** A bulk pointer was quarantined, because its payload was absent. The payload returned, the controller replayed the record, and a query counted 1,001 events.
  The metastore was lost before the change log had the replay. After a lossless restore, queries got 200 with 101 events, without a warning, for the 30 s that the test watched.
  Nothing was lost for good: the next pass of `ReplayRecords` stored them again.
- **Cause:** The [fix for deferred requests](restore-hides-replayed-requests.md) refuses a tenant's queries only for records with a deferred claim. `ReplayRecords` makes the other quarantined records visible
  by the same kind of swap, which the change log can lack for up to 10 s. From the code, a record that becomes encodable after an upgrade is affected too. That was not run.
- **Fix:** None was built yet. The proposal is to mark the record as deferred in a swap, and to wait for the change log before its replay, as a release of withheld requests does.
  Refusing queries for every quarantined record would block a tenant with a lost payload for good.
- **Test:** `TestKnownBugRestoreHidesTheReplayedEventsOfAQuarantinedRecord`. It cuts the catalogs off from the bucket during the replay, so the change log cannot get the swap.
