# `first` and `last` were reversed after a join, `unnest` or `UNION ALL`

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `last(state)` was the oldest state. Ties of a window over a join were reversed too, and `any_value` ignored a sorted subquery.
- **Cause:** They follow the row numbers of stages, which are newest first by default.
- **Fix:** Such a consumer reverses the default order of each stage without `LIMIT` or `OFFSET`.
- **Test:** `TestOrderedAggregatesOverStagesAreOldestFirst`.
