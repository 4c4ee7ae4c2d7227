# A comparison of `epoch` failed for a literal outside the range of times

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `WHERE epoch(coalesce(ended, TIMESTAMP '9999-12-31')) > epoch(_time)` failed once a row chose the literal.
- **Cause:** The [check for an end of the range](time-literal-saturates.md) applied to every conversion to a number.
- **Fix:** In `WHERE`, `ON` and inside aggregates, the check is dropped if the other operand is the `epoch` of a time inside the range, or such a number.
- **Left:** Elsewhere the documented error stays, because the call without its check would differ from an equal group key. So it does for `epoch` of the literal alone.
- **Test:** `TestEpochOfTimeOutsideTheRangeIsComparable`.
