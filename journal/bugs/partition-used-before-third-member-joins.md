# One lost disk could halt a new partition

- **Found by:** A reading of the rejoin gate. It was reproduced in the simulator, not on processes.
- **Symptom:** Two members joined a new partition, and the third crashed first. One of the two then lost its disk, and the third returned.
  The partition halted until `--accept-data-loss`, in all 39 seeds that reached this state.
- **Cause:** The controller activated a partition as soon as it had a leader. The gate cannot tell a member that never joined from a lost disk.
- **Fix:** The controller waits until all three report a synced join. It discards the partition if a member dies first.
- **Left:** It still activates without that report after 10 s if all members are live, since only its own link may be down. It also does so
  if the partition is older than a restore, or is the newest of a claim shard and has a dead member, because those cannot be discarded.
- **Cost:** One call to each member. The activation takes 10 s while a member runs `cda77a7`, which lacks that call.
- **Tests:** `TestPartitionIsActivatedOnceItsThirdMemberHasJoined`, `TestNewPartitionSurvivesALostDiskOnceNoMemberIsUnjoined`.
