# `lower(x) LIKE` was refused after `GROUP BY lower(x)`

- **Found by:** An independent model tester of the query engine.
- **Symptom:** "The field level must be in GROUP BY".
- **Cause:** The rewrite to `ILIKE` removed `lower(x)` before group keys were matched.
- **Fix:** The rewritten call is marked, and the rewrite is undone if `lower(x)` is a key.
- **Test:** `TestLowerOfGroupKeyInPattern`.
