# GROUP BY ALL made an expression over aggregate aliases NULL

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `count(*) AS total, ..., errors / total` was NULL.
- **Cause:** The output had no aggregate call, so it became a group key over two absent fields.
- **Fix:** An output that names an earlier aggregate alias is no key. As for other aliases, the name stays a field if the aggregate reads that field.
- **Test:** `TestGroupByAllResolvesAggregateAliases`, `TestResultsEqualDuckDB`.
