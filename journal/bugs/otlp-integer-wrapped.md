# An OTLP integer past 63 bits was stored as -1

- **Found by:** A test of `cda77a7` with unusual inputs.
- **Symptom and cause:** `{"intValue":"18446744073709551615"}` was converted to a signed integer.
- **Fix:** A value that does not fit its type is kept as text.
- **Test:** `TestJSONValuesThatDoNotFitTheirTypeAreKept`.
