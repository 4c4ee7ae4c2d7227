# A restore needed queue nodes that were removed

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the metastore was lost just after the queue had moved to new nodes. `finish-restore` failed with `partition is unavailable`.
- **Cause:** `node remove` succeeded before the log had the deletions of the node's partitions.
- **Fix:** the removal of a queue node waits for the log.
- **Cost:** it gets 503 without a controller or an object store.
- **Left:** a backup without a log still names those nodes. The error now gives the remedy: with empty nodes under those names and `--accept-data-loss`, the restore finished, with 40 of 40 events. Skipping a silent partition was rejected: it would stay without a quorum, or return with records that the restore has not scanned.
- **Test:** `TestQueueNodeIsRemovedOnlyIfNoRestoreNeedsIt`.
