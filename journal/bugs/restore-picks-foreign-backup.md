# After a mistaken bootstrap, the restore picked the empty cluster's backup

- **Found by** an independent test of the operator's tools.
- **Symptom:** the documented recovery from the bucket exited with 0, and every key then got 401.
- **Cause:** the command took the newest name. A cluster that is bootstrapped on an old bucket writes a backup within seconds.
- **Fix:** without `--backup`, the command refuses if the bucket has the marker of another cluster than the backup's. The error names the newest backup of each.
- **Rejected:** choosing the marker's cluster by itself. An operator who has deliberately started again on an old bucket would get the abandoned cluster back, also with exit status 0.
- **Cost:** a refusal downloads backups until it has found one for each marker.
- **Test:** `TestRestoreRefusesTheNewestBackupOfAnotherCluster`.
