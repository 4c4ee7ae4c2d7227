# A backup without a storage ID served only one restore

- **Found by** an independent model tester of restores, by reading.
- **Symptom:** `finish-restore` refused a second download with `another restore was finished`.
- **Cause:** the ID was read before the change log was applied, so the download found no markers.
- **Fix:** the generation is looked up with the ID that the database has afterwards.
- **Test:** `TestBackupWithoutStorageIDGetsANewRestoreGenerationForEachRestore`.
