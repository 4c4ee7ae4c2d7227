# Outer references of a joined subquery were NULL

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** A `LATERAL` count was 0 for every row.
- **Cause:** The keyword was skipped, and `l.trace_id` was read as a nested field.
- **Fix:** Both the keyword before a subquery and such a reference are refused.
- **Test:** `TestAmbiguousAndCorrelatedSourcesAreRefused`.
