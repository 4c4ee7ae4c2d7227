# After a loss of queue disks, a resent request was acknowledged and dropped

**Found by** an independent model tester of the queue.

**Symptom.** Writers had claimed requests that they could not upload, and the disks of those partitions were rolled back. Clients sent the
100 requests again, as the runbook says. All got 200, 30-35 were stored, and `zorvane status` reported nothing.

**Cause.** The claims survived on other nodes, and named offsets that were gone or reused. Only the loss of a committed position was detected,
and even then the claims on reused offsets stayed valid.

**Fix.** The metastore gets the position up to which a partition may be claimed, before the claims are made. Its checksum shows whether the
partition still has every uncommitted winner. A writer checks it before it drops a copy, or an event with an ID, for such a winner. A loss voids all
uncommitted claims of the partition, and `zorvane status` reports it. See [the protocol](../../docs/formats/claim.md#a-lost-winner).

A generation in each claim was rejected: it changes the format and grows the index, and the writer would still have to ask whether the winner exists.

**Cost.** One more read and one more write of the metastore for each pack. A writer with a copy whose winner is uncommitted, in a partition without
quorum, [quarantines it](retry-stalls-writer-without-partition-quorum.md) until the partition answers. A recorded loss also discards the lost records that a writer still held in memory.

**Tests.** `TestOneResentCopyReplacesALostWinner`, `TestWinnerThatSurvivesALossStillWins`, `TestStaleWritersCannotUseOrRenewALostClaim`,
`TestClaimedPositionIsStoredBeforeEachClaim`, `TestSurveyRecordsTheLossOfClaimedRecordsOfAnIdlePartition`.

**Rerun.** The script waited for `zorvane status` to pass, which now [needs `acknowledge-losses`](queue-loss-only-warns.md), so it waits until the loss is the only error.
At `389e358` all 100 resent requests were stored, whether the loss was acknowledged before or after them; `cda77a7` stored 30.
