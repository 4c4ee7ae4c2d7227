# No alert fired while backups failed

- **Found by:** a review of the docs and the journal.
- **Symptom:** while the first backup of a change log failed, the queue was not trimmed, but `ZorvaneChangeLogStalled` stayed silent. Later failures were only logged.
- **Cause:** a flush that waited for its backup did not count as failed.
- **Fix:** it counts. `ZorvaneBackupFailing` covers the later backups.
- **Cost:** the counter rises briefly in a new cluster; the alert waits five minutes.
- **Test:** `TestFailingBaseBackupIsInTheMetrics`.
