# `nullif` of a stored boolean and a predicate equalled no number

- **Found by:** An independent test of the [fix for subqueries' predicates](subquery-predicate-equals-no-number.md), which caused it. No release has it.
- **Symptom:** With `flag` a stored boolean, `nullif(flag, status >= 500) = 1` matched nothing.
- **Cause:** The call is bound as a `CASE`, whose type was that of the first argument alone. So the comparison did not count it as 0 or 1.
- **Fix:** The `CASE` has the type of the `nullif`.
- **Cost:** None.
- **Test:** `TestPredicateOfASubqueryEqualsStoredZeroOrOne`.
