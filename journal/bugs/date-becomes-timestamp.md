# A date became a timestamp, so adding days gave NULL

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `time_bucket(INTERVAL 1 WEEK, _time::DATE) + 6` was NULL, as was the sum after a `CASE` that chose a literal.
- **Cause:** The bucket and the literal were timestamps, and a converted literal lost its static type.
- **Fix:** These, and a date plus integer arithmetic, are dates. A local timestamp plus a number is refused, as in DuckDB.
- **Test:** `TestDatesStayDates`.
