# The sort key of a timestamp parameter was compared with values that had none

- **Found by:** An independent model tester of the SQL compiler, as two regressions of the [fix for passed parameters](passed-time-parameter-compared-as-text.md).
- **Symptom:** `zoned > coalesce(cutoff, $1)` held all day for strings such as `2027-01-05T03:30:00Z[UTC]`. `lag(coalesce(ended, $1), 1, started + INTERVAL 1 HOUR) <= $1` was NULL for the default.
- **Cause:** The key respelled only strings that hold a time, with a space, and left other strings and computed times unchanged.
- **Fix:** A computed time has a key too. `<`, `>`, `least` and `greatest` use keys only if both values hold a time. In a sort, a string that starts with a date sorts by its text among the keys of that day.
- **Cost:** Such a comparison parses both operands twice.
- **Replaced:** The sort key is gone, and such a parameter [is a timestamp](../expression-types.md). `$1::TEXT` compares it with other layouts.
- **Test:** `TestTimeParameterAsTextComparesWithUnknownLayouts`.
