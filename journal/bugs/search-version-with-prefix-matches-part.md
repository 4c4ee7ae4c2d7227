# `version:v1.2` matched `v1.2.3`

- **Found by:** An independent model tester of the clients.
- **Symptom:** A version must match whole, but only `version:1.2` did.
- **Cause:** A value with dots was an identifier only if it started with a digit.
- **Fix:** So is one that starts with `v`, digits, a dot and a digit.
- **Test:** `TestSearchMatchesAPrefixedVersionWhole`.
