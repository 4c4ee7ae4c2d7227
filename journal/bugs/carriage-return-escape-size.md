# Carriage returns tripled in an export

- **Found by:** An independent model tester of the query engine.
- **Symptom:** An event with 12 MB of `\r` was exported as a line of 36 MB, which ingest refuses.
- **Cause:** The encoder wrote `\u000d`.
- **Fix:** It writes the short escapes `\r`, `\b` and `\f`.
- **Test:** `TestArraysIgnoreTheSpellingOfEscapes`.
