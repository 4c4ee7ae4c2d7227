# A backlog of pointers was never committed

- **Found by** an independent model tester of the core.
- **Symptom:** after an 80 s outage of 14 writers, with the `hostile` store profile, 0 of 8,528 events were visible after 100 s. The partition changed its writer every 15 s.
- **Cause:** a read was bounded in bytes, not in objects, and returned nothing until every pointer was resolved. That took longer than the controller waits for a commit, so each writer started again.
- **Fix:** pointers are resolved in queue order. A read starts requests for one second, and returns the resolved prefix.
- **Cost:** the pointers after the prefix are read from the queue again, and such a backlog makes smaller packs.
- **Test:** `TestResolverReturnsABacklogInPrefixesBeforeThePartitionStalls`.
