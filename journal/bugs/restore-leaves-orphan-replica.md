# A restore left replicas that kept a queue node unready

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a restore and the replacement of one queue node, another never became ready again.
- **Cause:** the queue kept the replicas of partitions that the restored metadata lacked, and readiness waited for them.
- **Fix:** a node ignores such replicas while garbage collection is suspended, and deletes them afterwards.
- **Test:** `TestReplicaOfRemovedPartitionNeedsNoTombstone`.
