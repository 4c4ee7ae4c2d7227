# `version:v1.2` matched `v1.2.3`

- **Found by:** An independent model tester of the clients.
- **Symptom:** A version must match whole, but only `version:1.2` did.
- **Cause:** A value with dots was an identifier only if it started with a digit.
- **Fix:** So is one that starts with `v`, digits, a dot and a digit.
- **Regression:** A second tester showed that `topic:orders` then missed `v2.1.orders.created`. Now only digits and dots may follow the `v`.
  With a suffix, as in `v1.28.3-eks`, the value must match whole only for a term that starts like a version, so `version:eks` still matches.
- **Test:** `TestSearchMatchesAPrefixedVersionWhole`, `TestSearchMatchesAPartOfANameThatStartsLikeAVersion`.
