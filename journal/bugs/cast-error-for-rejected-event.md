# A guarded CAST failed only after compaction

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `duration * 1000 > 500 AND CAST(code AS INTEGER) >= 500` failed for an event without `duration`, once it shared a row group with others.
- **Cause:** In `AND`, an error overrode NULL, while pruning skips rows whose guard is NULL.
- **Fix:** NULL overrides an error in `AND`, as it does in other functions.
- **Test:** `TestNullConditionGuardsCast`, `TestResultsEqualDuckDB`.
