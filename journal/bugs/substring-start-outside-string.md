# `substring` differed from DuckDB for a start outside the string

- **Found by:** Seed 20 of `TestResultsEqualDuckDB`, which CI did not run.
- **Symptom:** `substring('1e', -3, 2)` was `1e`, not `1`.
- **Cause:** It followed a path that DuckDB takes only if statistics show that a whole column is ASCII.
- **Fix:** It follows DuckDB's general path. The test turns off DuckDB's statistics, so that the reference does not depend on other rows.
- **Test:** `TestResultsEqualDuckDB`, which now always runs seed 20.
