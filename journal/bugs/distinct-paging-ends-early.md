# Paging SELECT DISTINCT ended after one page

- **Found by:** an independent model tester of queries.
- **Symptom:** `SELECT DISTINCT _time, message ... ORDER BY _time LIMIT 10` returned 10 of 25 rows and no cursor.
- **Cause:** The planner rewrote `DISTINCT` to groups, which have no cursor.
- **Fix:** A statement with `ORDER BY _time` and a `LIMIT` is not rewritten.
- **Cost and limits:** Such a statement renders its candidate rows.
- **Test:** `TestPagesOfComputedQueriesEqualTheWholeResult`.
