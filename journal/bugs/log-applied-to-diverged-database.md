# The change log was applied to a rolled-back database

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a restore kept 700 of 1,000 events and reported no loss.
- **Cause:** the rolled-back members had used revisions for other writes, and the replay skipped the logged commits of those revisions.
- **Fix:** the replay first compares the database with the log from the last revision that the database records as logged. `metastore-admin backup` checks for a rollback.
- **Test:** `TestLogIsNotAppliedToARolledBackDatabase`.
- **Rerun:** an object store is now unready until a controller reaches it, so the script waits for its S3 port while the catalogs are stopped. `389e358` kept 1,000 of 1,000 events, also when the script tried `update-database` first; `cda77a7` kept 700.
