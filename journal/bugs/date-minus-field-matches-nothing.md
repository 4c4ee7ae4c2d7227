# `current_date - due > 3` matched nothing

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** There was no row and no warning.
- **Cause:** The difference is an interval, whose comparison with a number is NULL.
- **Fix:** The comparison is refused, with advice to cast. The difference is not typed as an interval, because a date minus a numeric field is a date. So `avg(current_date - due)` still fails.
- **Test:** `TestDateMinusFieldIsNotComparedWithNumber`.
