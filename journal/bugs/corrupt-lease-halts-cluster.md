# A flipped bit in one metastore member's lease halted the cluster

- **Found by** an independent model tester of storage.
- **Symptom:** the member passed the gate. When the lease was revoked, its revisions diverged. Strict queries got 503, and nodes then declared a rollback.
- **Cause:** the verification hashed only the keys, at the member's own revision. It covered neither leases, nor the membership, nor whether that revision was the right one.
- **Fix:** the gate decodes every record, and requires a lease's key and value to have the same ID. Before it serves, and four times per history retention, a member also compares its revision, compaction revision, members and lease IDs with the others'. It reads theirs between two reads of its own. All three are linearizable, so lag and concurrent writes cause no mismatch.
- **Rejected:** comparing TTLs. etcd raises them to a minimum that depends on each member's election timeout. A flipped TTL only changes when a lease expires under that leader.
- **Cost:** four linearizable reads per comparison among three members.
- **Tests:** `TestCorruptionOutsideTheKeysIsDiscarded`, `TestSummaryAllowsOnlyConcurrentChanges`.
