# The PostgreSQL port rounded integers beside a float

- **Found by:** An independent model tester of the clients and connectors, by reading the code.
- **Symptom:** 9007199254740993 was sent as 9007199254740992.
- **Cause:** Any mix of integers and floats was `double precision`.
- **Fix:** Such a column is `text` if a float would round one of its integers.
- **Test:** `TestCellsInTextFormat`.
