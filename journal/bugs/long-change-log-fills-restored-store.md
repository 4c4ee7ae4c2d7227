# A long change log made the restored metastore full

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `finish-restore` failed with `the metadata store is full`.
- **Cause:** the file kept the history of every replayed revision.
- **Fix:** the download compacts and defragments it.
- **Test:** `TestRestoreFileDoesNotGrowWithTheChangeLog`.
