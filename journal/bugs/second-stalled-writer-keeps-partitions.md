# A stalled writer kept its partitions if the other one had stalled in the last minute

- **Found by** an independent model tester who checked a record of requests against the promises.
- **Symptom:** one of two writers was cut off from the object store for 20 s, and recovered. 15 s later the other one was cut off from it. Acknowledged events were invisible for 38 s, against 15 s without the first fault,
  and for over 51 s with the faults 2 s apart. None was lost.
- **Cause:** a writer is a suspect for a minute after its last stall, and `planAssignment` moves no stalled partition while most writers are suspects. By the code, an outage of the store of 10 s has the same effect on all busy writers.
- **Why it was hard.** The first writer has no partitions left, so the controller cannot tell its recovery from a fault that lasts, or from a store that is slow for both.
  - **Tried:** if most writers are suspects, move stalled partitions to those that have none stalled now. A move discards the work since the last commit. In a model of the planner with two writers and commits that take 18 s,
    10 minutes had 109 moves and 332 commits, against 11 and 388 today. And once one of two writers has all partitions, the other always qualifies, so commits that outlast the stall timeout would be interrupted forever.
  - A shorter suspicion has that defect for commits that outlast it, and returns partitions sooner to a writer that is still cut off.
- **Fix:** a writer without the object store now reports that itself. For other links, the controller asks the suspects whether they reach the stalled partitions and a deduplicator of each shard.
  If no owner does, those that do are no longer suspects. An owner that passes is only slow, so nothing moves, and slow commits are not interrupted.
- **Tests:** `TestSecondStalledWriterLosesItsPartitions`, `TestSuspectRecoversOnlyBesideAnOwnerThatFailsItsCheck`.
