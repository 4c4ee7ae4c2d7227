# Names and `*` over a join meant the wrong columns

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `SELECT l.id ... ORDER BY id` sorted by the other table. Through `*`, a log took its span's `status`. `USING` moved its key to the front, and `a, b RIGHT JOIN c` lost rows.
- **Cause:** `ORDER BY` knew only explicit aliases, carried fields used `coalesce`, and joins are left-deep.
- **Fix:** `ORDER BY` finds qualified outputs, and the key keeps its position. The other two forms are refused, since no table declares its fields.
- **Test:** `TestNamesInJoinsAndSubqueriesEqualDuckDB`, `TestAmbiguousAndCorrelatedSourcesAreRefused`.
