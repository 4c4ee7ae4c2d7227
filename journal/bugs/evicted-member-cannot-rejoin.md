# An evicted metastore member cannot rejoin beside a dead voter

Found by a model's tests of eviction, and **open**. It costs availability, not data. `TestKnownBugEvictedMemberCannotRejoin` shows it.

- **Cause:** etcd's check of a new member counts a learner as an unreachable voter, and two of four are no quorum.
- **Tried:** `StrictReconfigCheck = false`. The script then passes.
- **Not kept:** the same setting makes etcd refuse a removal that would lose the quorum, on which eviction and `remove-member` rely. It cannot be changed for one call without a data race. A fix needs a check of removals of its own, or a change in etcd.
