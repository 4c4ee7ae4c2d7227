# A restore left replicas that kept a queue node unready

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a restore and the replacement of one queue node, another never became ready again.
- **Cause:** the queue kept the replicas of partitions that the restored metadata lacked, and readiness waited for them.
- **Fix:** a node ignores such replicas while garbage collection is suspended, and deletes them afterwards.
- **Test:** `TestReplicaOfRemovedPartitionNeedsNoTombstone`.
- **Rerun:** an object store is now unready until a controller reaches it, so the script waits for its S3 port before the restore, and for its `/readyz` after the catalog starts. The queue node became ready at `389e358`, and not with `cda77a7`.
