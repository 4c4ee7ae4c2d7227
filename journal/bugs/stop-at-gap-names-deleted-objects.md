# `--stop-at-gap` restored entries of deleted packs

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** queries got 500 `file_not_found`, also for the backup's own 1,000 events.
- **Cause:** garbage collection keeps the packs of a backup, but not those of the revisions after it.
- **Fix:** the download stops at the last revision whose packs the bucket has.
- **Cost:** the flag reads the log twice, and can stop well before the gap.
- **Test:** `TestRestoreNamesNoDeletedPack`.
