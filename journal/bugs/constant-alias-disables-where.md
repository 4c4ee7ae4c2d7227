# A label with a field's name made `WHERE` always true

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `SELECT 'error' AS level, count(*) FROM logs WHERE level = 'error'` counted every event.
- **Cause:** An alias won unless the statement read the field elsewhere.
- **Fix:** The alias of a literal counts in `WHERE` only if a predicate combines it with a field, as in `duration > threshold`. That depends on the text alone.
- **Left:** Any other alias still hides an unrelated field, as documented, and now causes a warning if a scanned file has that field. Choosing the field, or failing, would let one event change or break a statement.
- **Cost:** `'a' AS k ... WHERE k = 'a'` without a field `k` has no rows, and a warning.
- **Test:** `TestAliasOfLiteralDoesNotMakeWhereConstant`, `TestFieldThatAnAliasHidesInWhereIsNamed`.
