# A restore undid `acknowledge-losses`

- **Found by** an independent model tester of restores.
- **Symptom:** `finish-restore` refused a lossless restore for a loss that was acknowledged 2 s before the metastore died.
- **Cause:** the command did not wait for the change log.
- **Fix:** it waits. Without an elected controller it only warns, because it can run before the catalogs start after a restore.
- **Cost:** it fails after a minute if the controller cannot write the log.
- **Test:** `TestAcknowledgementIsInTheChangeLogWhenItsCommandReturns`.
