# A backup of a stopped change log became its base

- **Found by** an independent model tester of restores.
- **Symptom:** after a manual backup with `--backup-interval 0`, backups were enabled again. A restore then had 100 of 600 events.
- **Cause:** the log resumed with its old start revision, so no new backup was due. No log is applied to a snapshot that says the log is stopped.
- **Fix:** the log starts again in two transactions. The second sets the start revision, so every backup that begins after it has a running log in its snapshot.
- **Cost:** trims wait for a new backup after backups are enabled.
- **Test:** `TestBackupOfAStoppedLogIsNotItsBase`.
