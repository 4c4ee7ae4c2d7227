# A regrouped retry is visible in part

- **Found by:** An independent model tester of the core.
- **Symptom:** While one writer could not reach the object store, 6 of 48 tenants saw only the 5 new events of a request of 10. Nothing is lost.
- **Cause:** A writer drops the events that another record has claimed and commits the rest, while that record is uncommitted.
- **Not fixed:** `test/knownbugs/ingest/regrouped-request-partly-visible.py`.
- **Tried:** A build deferred each copy whose winner is uncommitted in another partition. The script passed, with 0 of 48, but the 6 retries were quarantined
  and `zorvane status` had the error `records_quarantined`. Any regrouped retry that crosses partitions would do that without a fault, hide all its events
  until a sweep, and stop the expiry of claims meanwhile. That is worse than seeing its new events early, so it was not kept.
- **Why waiting does not work:** Two concurrent copies can each win half of the events. Each would then wait for the other, so they need one commit across two writers.
