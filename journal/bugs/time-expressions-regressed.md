# Far time literals and differences of stored times differed from DuckDB

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `TRY_CAST('9999-12-31' AS TIMESTAMP)` was NULL. That literal in `coalesce`, `avg(due - current_date)` and `avg(_time - due)` failed.
- **Cause:** Only a direct operand of `CAST` saturated, and a field minus a date was typed as a difference of two dates.
- **Fix:** Literals saturate in both casts and among alternatives. The difference of a time and a stored value is an interval. After a join or a sorted subquery, `avg(_time - due)` still fails, with advice to use `epoch`.
- **Test:** `TestFarTimeLiteralsAndStoredTimeDifferences`.
