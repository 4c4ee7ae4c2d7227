# The upgrade deleted the manual backups of a cluster with disabled backups

- **Found by** an independent model tester of restores.
- **Symptom:** no backup existed 25 s after the upgrade.
- **Cause:** every backup from before the recorded stop of the log was pruned, and the first release recorded no stop. A restore recorded a new one too.
- **Fix:** the controller marks its own backups as scheduled, and `--backup-interval 0` deletes only those, and attempts without a manifest.
- **Cost:** the other backups keep their packs until backups are enabled again.
- **Test:** `TestDisablingBackupsKeepsEveryRestorableManualOne`.
