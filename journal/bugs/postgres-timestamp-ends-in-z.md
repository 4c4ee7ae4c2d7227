# JDBC could not read a timestamp

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** `getTimestamp` failed on `SELECT _time`.
- **Cause:** pgx's encoder for parameters writes the offset `Z`, and a PostgreSQL server `+00`.
- **Fix:** The port formats timestamps itself.
- **Test:** `TestCellsInTextFormat`.
