# `finish-restore` needed queue nodes that were removed after the backup

- **Symptom:** with `--backup-interval 0`, a restored backup named partitions whose nodes had been drained and removed since. `finish-restore` failed, also with `--accept-data-loss`.
- **Cause:** every partition of the restored metadata had to answer. Only the change log recorded that one was deleted, and it was disabled.
- **Rejected:** let `--accept-data-loss` drop the partitions that do not answer. A removed node and one that is merely down give the same answer, none, so a command that
  refuses during a queue outage would then discard acknowledged events that still exist.
- **Fix:** without backups, `node remove` first writes a marker to the bucket: this node was a member of no partition at this revision. A restored partition with a member whose marker is later,
  in the same history, was deleted. That is a lost commit like any other, so it still needs `--accept-data-loss`.
- **A wrong guess:** it seemed enough to set the confirmed position of such a claims partition to zero. A running deduplicator still had its claims and confirmed them again, and the shard could never move. The same
  transaction now moves the shard's fence.
- **Test:** `TestRestoreNeedsNoRemovedQueueNode`.
