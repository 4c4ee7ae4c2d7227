# The source of a restore could be pruned before a newer backup existed

- **Found by** a review of the code.
- **Symptom:** none was seen. If the first backup after a restore failed, the restored one was deleted too.
- **Cause:** a snapshot records its own backup as incomplete, and any later record made that count as failed.
- **Fix:** an incomplete backup from before the restore stays until a newer one is complete.
- **Test:** `TestSourceOfARestoreIsPrunedOnlyAfterANewerBackup`.
