# Disabled backups kept their packs indefinitely

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with `--backup-interval 0`, a deleted tenant's pack stayed, and the deletion reported `backed_up`.
- **Cause:** nothing pruned backups, while garbage collection still honored their records.
- **Fix:** the controller records that the log is stopped, and prunes the scheduled backups and failed attempts. [Others are kept](upgrade-deletes-manual-backups.md).
- **Cost:** the flag deletes scheduled backups.
- **Test:** `TestDisablingBackupsPrunesAllButLaterManualOnes`.
