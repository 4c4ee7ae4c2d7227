# A date from a client east of UTC selected the day before

- **Found by:** An independent model tester of the clients.
- **Symptom:** `_time::DATE = '2027-01-08T00:00:00+01:00'` matched nothing, and January 7 with a cast. JDBC's `2027-01-08 +01` was refused.
- **Cause:** The string was read as a time in UTC, and truncated afterwards or not at all.
- **Fix:** A cast to `DATE`, and a literal beside a date, take the date as written, as in DuckDB.
- **Test:** Templates of `TestResultsEqualDuckDB`.
