# Healing after the loss of a zone filled the claims WALs

**Found by** an independent model tester of ingest.

**Symptom.** Event IDs had filled their permitted half of the claims WALs. After one of three zones failed, no tenant's new events appeared.

**Cause.** All shards moved at once, and each is stored twice until its move ends. The WALs were full before the moves could free their sources.

**Fix.** Shards move one at a time once the target's leader has used 20% of its budget.

**Cost.** Those moves take longer. The remaining nodes must still have room for all claims and one more shard.

**Test.** `TestShardsMoveOneAtATimeOnlyToNodesThatAreShortOfSpace`.
