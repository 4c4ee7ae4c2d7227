# A restore from an old file deleted every pack

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the restored entries named packs that compaction had replaced, and the replacement was deleted as an orphan.
- **Cause:** `finish-restore` trusted the file's claim to have the whole log.
- **Fix:** it lists the log, the markers and the packs. With `--accept-data-loss` it drops the entries of deleted packs, and garbage collection stays suspended.
- **Cost:** `finish-restore` lists the packs twice.
- **Test:** `TestRestoreNamesNoDeletedPack`, `TestRestoreFromAnEarlierDownloadIsRefusedAndDestroysNothing`.
