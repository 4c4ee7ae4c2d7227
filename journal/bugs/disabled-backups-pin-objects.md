# Disabled backups kept their packs indefinitely

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with `--backup-interval 0`, a deleted tenant's pack stayed, and the deletion reported `backed_up`.
- **Cause:** nothing pruned backups, while garbage collection still honored their records.
- **Fix:** the controller records that the log is stopped, and prunes the backups from before that. Later manual ones are kept up to `--backup-count`.
- **Cost:** the flag deletes backups.
- **Test:** `TestDisablingBackupsPrunesAllButLaterManualOnes`.
