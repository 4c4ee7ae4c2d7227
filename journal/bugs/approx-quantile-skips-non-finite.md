# `approx_quantile` skipped non-finite numbers

- **Found by:** An independent model tester of the query engine.
- **Symptom:** It disagreed with `quantile_disc` after a division by zero.
- **Cause:** The sketch had no bins for them.
- **Fix:** Both infinities and NaN have a bin.
- **Test:** `TestApproximateQuantileCountsNonFiniteNumbers`.
