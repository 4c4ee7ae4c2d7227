# `verify` passed with a corrupt backup once scheduled backups were disabled

- **Found by** an independent model tester of the operator's tools.
- **Cause:** the check returned early if the change log was stopped.
- **Fix:** it then checks the newest complete backup without the log. It skips a record that a restore brought back after its backup was pruned.
- **Test:** `TestCheckCopiesReadsTheNewestManualBackupWhileTheLogIsStopped`.
