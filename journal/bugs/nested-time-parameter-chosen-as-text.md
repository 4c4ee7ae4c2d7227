# `greatest` and `least` chose a nested timestamp parameter by text

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** With `2027-01-05 12:00:00+00` as `$1`, `greatest(coalesce(ended, $1), started) > '2027-01-05T11:00:00Z'` matched 0 rows of 2.
- **Cause:** The [fix for group keys](grouped-time-parameter-refused.md) converted only the result of a choice, after `greatest` had compared the strings.
- **Fix:** If `least` or `greatest` may return the parameter, the comparison converts the parameter itself again.
- **Cost:** Such a group key could not be compared after grouping, until [`least` and `greatest` ordered by time themselves](passed-time-parameter-compared-as-text.md).
- **Test:** `TestTimeParametersCompareAsTimes`.
