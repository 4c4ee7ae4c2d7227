# A label with a field's name made `WHERE` always true

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `SELECT 'error' AS level, count(*) FROM logs WHERE level = 'error'` counted every event.
- **Cause:** An alias won unless the statement read the field elsewhere.
- **Fix:** The alias of a literal counts in `WHERE` only if a predicate combines it with a field, as in `duration > threshold`. Otherwise the statement fails, naming both meanings. That depends on the text alone.
- **Failed attempt:** The name first meant the field. A second independent model tester showed that `'all' AS selected ... WHERE selected = 'all' OR ...` then lost rows. A subquery does not count as a field, since `level IN (SELECT ...)` is as ambiguous.
- **Cost:** Such statements, which DuckDB resolves by its schema, need `logs.level` or the literal.
- **Left:** Any other alias still hides an unrelated field, as documented, and now causes a warning if a scanned file has that field. Choosing the field, or failing, would let one event change or break a statement.
- **Test:** `TestAliasOfLiteralDoesNotMakeWhereConstant`, `TestFieldThatAnAliasHidesInWhereIsNamed`.
