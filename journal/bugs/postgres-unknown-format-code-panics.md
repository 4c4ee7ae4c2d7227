# An unknown format code ended a PostgreSQL session with a panic

- **Found by:** A model developer, while writing a test.
- **Symptom:** A `Bind` with the result format 2 closed the connection without an error, and the gateway logged a stack.
- **Cause:** pgtype uses the code as an index.
- **Fix:** `Bind` refuses codes other than 0 and 1.
- **Test:** `TestUnknownFormatCodeIsRefused`.
