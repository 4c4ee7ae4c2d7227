# The Usage page printed [object Object]

- **Found by** an independent test of the web UI.
- **Symptom:** a tenant with a table had that text among its limits.
- **Cause:** every limit was taken to be a scalar.
- **Fix:** each table's retention has its own row.
- **Test:** `TestBrowser/healthy/administration/retentions_of_tables`.
