# A manual backup from before backups were disabled restored entries of deleted packs

- **Found by** an independent model tester of restores.
- **Symptom:** after the restore, queries got 500 `file_not_found`, even with `--stop-at-gap` and `--accept-data-loss`.
- **Cause:** [keeping manual backups](upgrade-deletes-manual-backups.md) kept the stopped log too. The bucket had no record of the stop, so the log counted as whole, although the packs of its last revision were collected.
- **Fix:** the controller uploads a stop marker. A download treats it as a gap, and `finish-restore` as lost commits of an earlier file.
- **Cost:** such a backup needs `--stop-at-gap`. Until the marker is uploaded, each flush tries for up to 2 s, and deletions continue without it.
- **Test:** `TestRestoreFromBeforeAStoppedLogNamesNoDeletedPack`.
