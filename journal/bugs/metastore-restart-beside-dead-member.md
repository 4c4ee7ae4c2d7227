# One of three metastore members is dead, and another restarts: no quorum

- **Found by** a model's audit of the promises. **Fixed** by [exclusion](../member-exclusion.md) once the member has been dead for 30 s. For a restart before that, no safe fix exists.
- **Symptom:** the restarted member waits until the dead one returns or is replaced by an empty one.
- **Proof:** take members A, B and C, and two histories. In the first, C is cut off, nothing is written, A dies, and B restarts with its own disk. In the second, C is cut off, A and B acknowledge a write, A dies, and B restarts with a copy of its disk from before that write. B's disk, and C's disk and memory, are identical in both. A rule that lets B and C form a quorum in the first loses the write in the second.

| attempt | why it fails |
|---|---|
| A marker of a clean stop, or a start counter, on B's disk | An old copy has it too. C cannot know of a later run of B during which it was cut off |
| Trust C if it was the leader | A and B can have elected another since |
| Trust C if it heard from A a moment ago | A and B can commit within any interval. It would need a bound on time and a lease under which only C leads |
| Compare with the change log in the object store | It is written after the acknowledgement. Writing it first would put the object store into every metastore write |

Five members keep their quorum in this case. `TestMemberWaitsForTheOnlyOtherCurrentMember` runs the second history.

The queue's [gate](../queue-rejoin.md) has the same limit. `TestRestartBeforeTheExclusionWaits` and `TestRestartBeforeTheEvictionWaits` keep both.
