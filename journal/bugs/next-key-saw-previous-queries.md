# The next key in a browser saw the previous key's queries

- **Found by** an independent test of the web UI.
- **Symptom:** after a sign-out or a link with a key, a key of the same tenant that was limited to one table got the previous key's query and draft, through the back button or the navigation bar.
- **Cause:** views and history entries belonged to the tenant. A sign-in through the provider also restored the address without its owner.
- **Fix:** they belong to a session, which has a random ID and ends with each sign-out or sign-in. Only the same user of the provider continues it.
- **Cost:** after an API key is refused, a sign-in with a new one no longer returns to the query.
- **Test:** `TestBrowser/healthy/key_change`.
