# `tables.logs.retention=default` was refused

- **Found by:** An independent test with users' inputs.
- **Symptom:** `zorvane tenant update` refused the value that its help names.
- **Cause:** A table's limit was parsed only as a duration.
- **Fix:** It sets the table's retention to the tenant's. The server removes no table's limit, so the table does not follow a later change of the tenant's.
- **Cost:** None.
- **Test:** `TestDefaultGivesATableTheTenantsRetention`.
