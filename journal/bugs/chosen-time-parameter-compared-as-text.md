# An optional timestamp parameter was compared as text

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** With noon as `$1`, `ended_at > coalesce($1, '2020-01-01')` and `ended_at > (SELECT $1)` matched the whole day. So did a parameter with ` UTC` or ` +00:00`.
- **Cause:** Only a direct operand kept its form, and those two spellings were not recognized.
- **Fix:** A folded choice and a subquery of the parameter keep the form, and comparison operators look through choices. Times may have a space before the offset.
- **Left:** Subqueries, aggregates and `IN` lost the form, until [the mark was made to follow the value](passed-time-parameter-compared-as-text.md).
- **Test:** `TestTimeParametersCompareAsTimes`, `TestTimeParameterFromSubqueryComparesAsTime`.
