# An aggregate over `UNION ALL` or `unnest` took 7.0 for 7

- **Found by:** An independent model tester of the promises.
- **Symptom:** For 7, 7.0 and 7.0, `sum(amount // 2)` was 10 on the table, and 9 on its union with an empty table.
- **Cause:** The rewrite that passes each distinct row once, with its count, grouped by SQL equality. The consumer then saw one representative.
- **Fix:** The rewrite groups by exact keys, which encode each value that has an equal one of another form: whole floats, dates and intervals.
  A second key with `typeof` was rejected, since it misses the sign of zero and doubles the keys.
- **Cost:** Over a union of two scans of 200,000 events, on three cores, in three alternating runs: 17-18 ms before and after with few distinct rows,
  158-175 ms against 184-192 ms with 67,000 strings, and 85-102 ms against 118-132 ms with 200,000 whole floats. Encoding those floats as strings took 260-455 ms, so their key is a scalar.
- **Test:** `TestAggregateOverUnionOrUnnestSeesEachStoredValue`.
