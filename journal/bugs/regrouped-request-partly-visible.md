# A regrouped retry is visible in part

- **Found by:** An independent model tester of the core.
- **Symptom:** While one writer could not reach the object store, 6 of 48 tenants saw only the 5 new events of a request of 10. Nothing is lost.
- **Cause:** A writer drops the events that another record has claimed and commits the rest, while that record is uncommitted.
- **Resolution:** The promise is now that each *event* is stored once, and that a request without duplicate events appears whole. Test:
  `TestRequestsThatSplitTheirEventIDsStoreEachEventOnce`.
- **Tried:** A build deferred each copy whose winner is uncommitted in another partition. The script passed, with 0 of 48, but the 6 retries were quarantined
  and `zorvane status` had the error `records_quarantined`. Any regrouped retry that crosses partitions would do that without a fault, hide all its events
  until a sweep, and stop the expiry of claims meanwhile. That is worse than seeing its new events early, so it was not kept.
- **Why waiting does not work:** Two concurrent copies can each win half of the events. Each would then wait for the other, so they need one commit across two writers.
- **Proof that the old promise cannot hold:** Let requests A and B both have events 1 and 2, in the partitions of different writers. Claims are sharded by key, so A can win 1 and B
  can win 2. Each event is stored once, so A's commit has only 1 and B's only 2. A commit covers the partitions of one writer. Whichever comes first, the snapshot between the two
  shows half of both requests. Avoiding that takes one order of all claims of a tenant, which is a lock that its slowest writer holds, or moving rows between writers, which is the deferral above.
