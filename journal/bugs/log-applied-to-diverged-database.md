# The change log was applied to a rolled-back database

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a restore kept 700 of 1,000 events and reported no loss.
- **Cause:** the rolled-back members had used revisions for other writes, and the replay skipped the logged commits of those revisions.
- **Fix:** the replay first compares the database with the log from the last revision that the database records as logged. `metastore-admin backup` checks for a rollback.
- **Test:** `TestLogIsNotAppliedToARolledBackDatabase`.
