# With disabled backups, a revocation waited for the bucket

- **Found by** an independent model tester of restores.
- **Symptom:** with `--backup-interval 0` and no object store, revocations and changes of retention got 503 `not_backed_up`.
- **Cause:** a gateway learned that there is no log only from a successful flush.
- **Fix:** it reads the log's state from the metastore first.
- **Cost:** one read in each such request.
- **Test:** `TestClientNeedsNoControllerToFindBackupsDisabled`.
