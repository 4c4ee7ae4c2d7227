# `TRY_CAST('0001-01-01' AS DATE)` returned a timestamp

- **Found by:** A review of the query fixes.
- **Symptom:** The result was 1677-09-21T00:12:43.145224192Z.
- **Cause:** The literal saturates to the earliest time, whose midnight is out of range.
- **Fix:** The cast is refused. NULL would make a bound match nothing. `DATE '0001-01-01'` and `CAST` still give the earliest time, so that they work as bounds.
  A result column that is computed from such a constant is refused. One that passes through an aggregate, a window or a separately run subquery is still the documented end of the range.
- **Test:** `TestCastsAtTheLimitsOfTheirTypes`, `TestTimeOutsideTheRangeIsOnlyABound`.
- **Still open:** Such a literal saturates in an aggregate, `least` or `greatest`. A refusal at compile time would also refuse
  `min(coalesce(ended, TIMESTAMP '9999-12-31'))`, which is right whenever one row has `ended`. A check of the result values was not tried.
