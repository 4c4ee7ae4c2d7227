# A regrouped retry is visible in part

- **Found by:** An independent model tester of the core.
- **Symptom:** While one writer could not reach the object store, 6 of 48 tenants saw only the 5 new events of a request of 10. Nothing is lost.
- **Cause:** A writer drops the events that another record has claimed and commits the rest, while that record is uncommitted.
- **Not fixed, and not tried:** `test/knownbugs/ingest/regrouped-request-partly-visible.py`. Two concurrent copies can each win half of the events.
  Each would then wait for the other, so they need one commit across two writers. Deferring the later record would not cover that, and would quarantine ordinary retries.
