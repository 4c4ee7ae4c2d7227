# A deduplicator waited for ever for a deleted partition

**Found by** an independent model tester of the queue.

**Symptom.** One deduplicator was paused while the queue moved to new nodes. It then reported ready, and after the death of the other one,
0 of 100 acknowledged events appeared.

**Cause.** It learned of a deletion only from a member's tombstone, and its read had no deadline. All members had been removed.

**Fix.** A view in which the partition is deleted ends the read, and the shard continues in the next partition. The queue client is
unchanged: after a restore, a partition can be absent from the view and still hold records, so its other callers must not get `ErrDeleted`.

**Cost.** None.

**Test.** `TestReplicaLeavesADeletedPartitionWithoutATombstone`.
