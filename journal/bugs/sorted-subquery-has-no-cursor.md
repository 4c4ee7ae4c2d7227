# A page of a sorted subquery had no cursor

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `SELECT * FROM (SELECT * FROM logs ORDER BY _time) LIMIT 4` looked complete.
- **Cause:** Only the outer `ORDER BY` made a result pageable.
- **Fix:** A result without one inherits the subquery's time key, if the subquery returns it.
- **Test:** `TestResultInheritsCursorOrderOfSubquery`.
