# An evicted metastore member could not rejoin beside a dead voter

Found by a model's tests of eviction. It cost availability, not data.

- **Cause:** etcd's check of a new member counts a learner as an unreachable voter, and two of four are no quorum.
- **Tried:** `StrictReconfigCheck = false`. The script then passes. But the same setting makes etcd refuse a removal that would lose the quorum, on which eviction and
  `remove-member` rely, and it cannot be changed for one call without a data race.
- **Fix:** the dead voter is now [evicted too](../member-exclusion.md), and two of three pass etcd's check. The member returns about 20 s after that death.
- **Test:** `TestEvictedMemberReplacesADeadVoter`.
