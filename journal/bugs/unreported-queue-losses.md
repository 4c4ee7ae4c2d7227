# Three losses of uncommitted records that remain

Found by reading the journal's own limits. Each needs several faults, and none is fixed.

## Two lost queue disks under a view from before the partition's activation

- **Symptom:** the partition continues from its one log, and reports no loss. The simulator shows it.
- **Cause:** a partition that is being created may start with fewer than two joined members, and only the view says that it has served.
- **Attempt:** `compareLogs` also took a partition for one that has served if any member's log had an entry. The partition then halted, and every test of `queue/replica` passed, with the simulations' default seeds.
  That is a change of the rule by which a member rejoins, so it was left for a release that may change the consensus protocol. It also halts a new partition that has only had an election.
- **Test:** `TestKnownBugTwoLostDisksGoUnreportedUnderAViewFromBeforeTheActivation`.

## Most queue disks are rolled back before any reader has seen the records

No fix exists. Only those disks and the gateway knew of the records. Once the gateway is gone, every node has the same state as in a run in which they were never sent, so any report would also be made in that run.
Recording each acknowledgement elsewhere first would be one more replica.

## New queue nodes are down during a restore without the whole change log

- **Symptom:** a partition whose members were all added in the missing part of the log is not adopted. The restore says only that events may be lost.
- **Cause:** nothing that the restore reads names those nodes. They keep the records until `resume-gc`.
- **Not built:** adopting the partition when its nodes return. The metastore would have to keep the skipped partition IDs and those that it has adopted, since a stale replica of a drained partition looks the same.
  The events would also appear after the operator has repeated the deletions that cover them.
- **Test:** `TestKnownBugRestoreMissesThePartitionsOfNewQueueNodesThatAreDown`.
