# The manual's owner key could not create an ingest key

- **Found by** an independent test of the web UI.
- **Symptom:** the form offered `ingest` to a `query,admin` key, and the gateway refused it.
- **Cause:** a key cannot grant a scope that it lacks, which is intended. The manual's example and the form ignored that.
- **Fix:** the example has `ingest,query,admin`, and the form disables the scopes that the key cannot grant.
- **Test:** `TestBrowser/healthy/administration/scopes_that_a_key_can_grant`.
