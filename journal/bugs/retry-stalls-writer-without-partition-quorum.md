# One retry stopped other tenants' commits while a data partition had no quorum

**Found by** an independent model tester of the write path. The fix of [the dropped resend](resend-after-queue-loss-is-dropped.md) caused it.

**Symptom.** A request was claimed, and its partition lost its quorum before the commit. After one retry of it, 9 of 12 other tenants saw no new event in 60 s.

**Cause.** A writer drops a copy only after it has seen that the uncommitted winner exists, and its whole pipeline waited for that answer.
The same wait followed a repeated read of a partition that then lost its quorum.

**Fix.** After 4 s the writer commits the copy as a quarantined record. The controller has it claimed again at each sweep, and claims do not
expire meanwhile. `wait_for_ingest` waits for it. After a repeated read, the pipeline restarts. Dropping the copy unchecked was rejected,
because it can lose events, and so was storing it, because that duplicates them.

**Cost.** Each writer waits about 4 s once, and then 200 ms for each round of claims that has such a copy. A request that repeats an event ID
of that partition is delayed with all its events. If a claims WAL is half full, claims expire regardless, and a copy that outlasts its winner's claim is stored twice.

**Tests.** `TestCopyOfAWinnerWithoutQuorumDelaysNoOtherRecord`, `TestQuorumLossAfterARepeatedReadDelaysNoOtherPartition`,
`TestDeferredClaimSuspendsExpiryWhileClaimsHaveSpace`.
