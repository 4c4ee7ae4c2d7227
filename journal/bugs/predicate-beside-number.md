# `(status = 500) = 1` and `sum(isnan(x))` were NULL

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The first matched nothing.
- **Cause:** A predicate was a number only in an aggregate, and `isnan` was not typed as one.
- **Fix:** Both count as 0 or 1.
- **Test:** `TestPredicateBesideNumberIsZeroOrOne`.
