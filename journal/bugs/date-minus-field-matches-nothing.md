# `current_date - due > 3` matched nothing

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** There was no row and no warning. The same held for `paid - due > 1` and `_time > now() - 3600`.
- **Cause:** The difference is an interval, and an interval that was used as a number gave NULL.
- **First fix:** The binder refused the comparison with a numeric constant. That missed a field, `abs` and `coalesce`. The difference
  has no static type, because a date minus a numeric field is a date.
- **Fix:** No stored value is an interval, so one beside another kind is a mistake in the statement. Comparisons, `IN`, sums and function
  arguments now fail on it during evaluation, with advice to cast. A timestamp plus or minus a numeric literal, or text such as `'P7D'`, is refused.
  `avg(current_date - due)` fails with the same advice: DuckDB gives a number for a date and an interval for a timestamp, and a string may be either.
- **Cost:** A comparison of a field with an interval skips no row group.
- **Test:** `TestDateMinusFieldIsNotComparedWithNumber`, `TestIntervalUsedAsAnotherKindFails`, `TestTimeArithmeticRefusesTextThatIsNoInterval`.
