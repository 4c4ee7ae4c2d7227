# A replaced controller could give a request a second winner

**Found by** `TestEveryAnswerForARequestNamesOneWinner`, in 2 of 31 runs. It was not seen in a cluster.

**Symptom.** Two copies of one request each won its claim, so both would be stored.

**Cause.** A partition was abandoned and copied up to its confirmed position. A replaced controller then read it from its leader, and copied
an unconfirmed claim to a third partition. There it preceded the winner, which arrived later from the second partition.

**Fix.** A move confirms the claims that it reads from a leader before it copies them. That fails for a replaced controller and for a deleted partition.

**Cost.** One write and one read of the metastore for each 768 KiB of moved claims.

**Test.** `TestStaleMoverCopiesNoUnconfirmedClaimOfAnAbandonedPartition`.
