# Casts gave wrong values at the limits of their types

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `TRY_CAST('0001-01-01T00:00:00Z' AS TIMESTAMP)` was in 1677, and `'9007199254740993.0'` lost its last digit as a `BIGINT`.
- **Cause:** Times saturated, and decimal text went through a float.
- **Fix:** Such a time fails to convert, and large decimal text is rounded exactly. Comparisons, sums and literals still saturate, so that a bound such as `TIMESTAMP '9999-12-31'` works.
- **Test:** `TestCastsAtTheLimitsOfTheirTypes`.
