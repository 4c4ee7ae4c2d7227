# Equal times were reversed after a subquery, a union or a join

- **Found by:** An independent model tester of the clients.
- **Symptom:** `ORDER BY _time` printed a stack trace backwards, and `DISTINCT ON (pod) ... ORDER BY pod, _time DESC` chose the oldest state.
- **Cause:** Ties followed the ascending row numbers of an input that is newest first. A window took the direction of its first key.
- **Fix:** A sort key is traced to the `_time` of its scan, which is sorted in the same direction. If a `LIMIT`, an `ORDER BY` or a window
  fixes that order, the row numbers descend instead. Windows and ordered aggregates use the same trace.
- **Left as it is:** `unnest` over a subquery whose order is fixed keeps that order among ties, so that its elements are not reversed. `arg_max` takes any tied row.
- **Test:** `TestEqualTimesKeepTheirOrderThroughStages`.
