# A restore without the log let events expire early

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom:** a retention of 15 s was raised to 90 days after the backup. The restore reverted it with no warning, and the events expired.
- **Cause:** such a restore suspended the deletion of objects, but not expiry.
- **Fix:** nothing expires until `resume-gc`. `finish-restore` and `status` say to check the retentions first. `suspend-gc` alone does not stop expiry.
- **Also fixed:** a `PUT` that raised the retention to its default got 503 without the log, but its retry got 200.
- **Cost:** expired events stay visible until `resume-gc`.
- **Tests:** `TestOnlyARestoreWithoutTheWholeLogSuspendsExpiry`, `TestSuspendedExpiryRemovesOnlyDeletedTenants`, `TestRetentionChangeSucceedsOnlyIfARestoreKeepsIt`.
