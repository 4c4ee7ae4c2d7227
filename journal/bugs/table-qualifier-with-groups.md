# `logs.service` and `service` were different fields

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `SELECT logs.service ... GROUP BY service` was refused, and `ORDER BY l.b` sorted by the alias `b`.
- **Cause:** The meaning of a qualifier depended on the data.
- **Fix:** An earlier change had made the binder resolve qualifiers from the statement alone.
- **Test:** `TestQualifiedNamesAreFields`.
