# A withdrawn signing key of the identity provider stayed valid

- **Found by:** An independent comparison of the code with outside specifications.
- **Symptom:** 90 s after the provider withdrew a key, with `max-age=5`, a new token of it created a tenant.
- **Cause:** The library's key set is read again only if no cached key verifies a token.
- **Fix:** `keySet` reads it again after its `max-age`, less its `Age`, between 1 s and 5 minutes. If that fails, the old keys serve until they are an hour old, so that a short outage of the provider refuses no token.
- **Cost:** One request waits for each read. After an outage of an hour, the provider's own tokens get 503. Sessions and API keys do not depend on it.
- **Test:** `TestWithdrawnKeyExpiresWithItsKeySet`, `TestKeysOutlastAnOutageOfTheProviderByAtMostAnHour`.
