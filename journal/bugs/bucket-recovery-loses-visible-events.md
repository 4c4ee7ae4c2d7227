# A recovery from the bucket lost events that queries had returned

- **Found by** an independent test of the operator's tools.
- **Symptom:** 800 events were visible before the loss of all other disks, and 700 after the recovery. The last pack was intact, and `resume-gc` deleted it.
- **Cause:** a commit is visible up to 2 s before the change log has it, and nothing else described the pack.
- **Fix:** from cluster version 4 on, a writer's pack ends with its transaction, and the restore [repeats those after the log](../salvage.md#commits-after-the-end-of-the-change-log).
- **Cost:** a pack grows by its entry and about 100 bytes. A restore that accepts a loss lists the bucket once more, and needs every store in `--object-endpoints`.
- **Tests:** `TestRecoveryFromTheBucketCommitsEachUnloggedOffsetOnce`, `TestPackOfAWriterThatTheLogShowsAsFencedIsNotCommitted`, `TestPackEndsWithItsCommitFromClusterVersion4On`.
