# `sum(status >= 500)` was NULL

- **Found by:** A model review of the query operators.
- **Symptom:** NULL without an error, where DuckDB counts.
- **Cause:** Numeric aggregates skip booleans.
- **Fix:** The binder knows which expressions are predicates, and converts those to 0 and 1. Stored booleans are still skipped, as promised for fields of mixed kinds.
- **Test:** `TestNumericAggregatesCountPredicates`, `TestResultsEqualDuckDB`.
