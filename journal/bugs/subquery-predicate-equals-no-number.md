# A predicate from a subquery did not equal a stored 0 or 1

- **Found by:** An independent test of queries. `03c4b5ae` has it too.
- **Symptom:** With `failed` stored as 0 or 1, `failed IN (SELECT status >= 500 ...)`, the same `EXISTS`, `failed = (SELECT max(status) >= 500 ...)` and `nullif(status >= 500, failed)` matched nothing. Nor did `1 IN (status >= 500)`.
- **Cause:** A subquery's values are compiled in as constants, and the binder took no constant for a predicate. It skipped `nullif`, whose result must stay unconverted, and a constant number on the left.
- **Fix:** A constant remembers that a subquery's predicate gave it. Such a `nullif` is bound as `CASE`. As before, the meaning follows the search version. A stored boolean from a subquery still equals no number, as in a join.
- **Cost:** Such a comparison no longer skips files by its field. That was not measured.
- **Test:** internal/query/coordinator/subquery_predicate_test.go. The earlier test of the known bug ran in a harness that executes no subquery, so it would have failed with any fix.
