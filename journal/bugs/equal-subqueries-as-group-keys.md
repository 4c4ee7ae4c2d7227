# Two equal subqueries were different group keys

- **Found by:** A review of changes.
- **Symptom:** A statement with one subquery in both the select list and `GROUP BY` was refused.
- **Cause:** Each occurrence was a stage with its own placeholder.
- **Fix:** Subqueries of one `SELECT` with the same text share a stage.
- **Test:** `TestEqualSubqueriesAndUnionTypesEqualDuckDB`, which also shows that a `UNION` column has the type of any typed operand.
