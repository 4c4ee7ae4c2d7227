# A choice between a stored and a computed time was sorted by kind

- **Found by:** An independent model tester of the SQL compiler.
- **Symptom:** `coalesce(ended, started + INTERVAL 1 HOUR)` sorted every computed time after every stored one, in `ORDER BY`, `min`, `max` and ranks.
- **Cause:** The sum is typed as arithmetic, so the strings beside it were read as times only in a comparison.
- **Fix:** The sort key of such a choice, or of a column that may hold one, reads its strings as times. The value keeps its spelling, but for a quantile and for `min` and `max` over a window, which return a time.
- **Cost:** One more call for each sort key that is a choice or a column with time arithmetic.
- **Replaced:** The value is now [converted where it is bound](../expression-types.md), and no consumer converts it.
- **Test:** `TestChoiceOfStoredAndComputedTimesSortsAsTime`.
