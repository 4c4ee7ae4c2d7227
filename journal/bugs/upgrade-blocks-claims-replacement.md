# One queue node that did not return from the upgrade stopped all commits

**Found by** an independent model tester of the operator's tools.

**Symptom.** One of four queue nodes stayed down after the upgrade, and 0 of 40 new events appeared.

**Cause.** After a full stop a partition needs all three members. A claims partition of the previous release has no confirmed position, so it could not be abandoned either.

**Fix.** Without a confirmed position, the controller takes the end of the newest log among two members that have their disks. As in an election,
that log has every committed record. A partition that has a quorum gets its position within a second.

**Cost.** If one of those two disks is also an old copy, claims can be missing, and a retry is then stored twice.

**Tests.** `TestPartitionWithoutAConfirmedPositionIsCopiedFromTheNewerOfTwoLogs`, `TestMembersWithoutQuorumReportTheirLogEnds`.
