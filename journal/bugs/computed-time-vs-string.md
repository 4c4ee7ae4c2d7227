# A computed time compared with a string matched nothing

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `epoch_ms(us // 1000) > '2020-01-01'` was NULL. An earlier change had fixed that form. `started_at + INTERVAL 1 HOUR > ended_at`, `coalesce(ended_at, now()) > '2020-01-01'`, `avg(_time) OVER ()` and the average of a difference of dates were still NULL.
- **Cause:** The static type that decides conversions was wrong or missing after `CASE`, `coalesce`, `UNION`, windows, date arithmetic and aliases.
- **Fix:** Strings beside a possible time are read as times when the query runs. Dates have a type of their own, and types are derived again once aliases are resolved. A string or number function of a time, which was always NULL, is refused.
- **Cost:** A string or mixed field that is compared with arithmetic takes one more call for each distinct value.
- **Test:** `TestComputedTimesCompareWithStrings`, `TestTypesPassThroughStages`, `TestResultsEqualDuckDB`.
