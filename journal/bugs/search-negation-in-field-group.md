# A minus inside `field:(...)` did not negate

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `message:(timeout -retry)` returned only the event to exclude.
- **Cause:** The parser took `-` as negation only outside a field, for the sake of `delta:-5`.
- **Fix:** It negates unless a number follows. `status:(5* -503)` could mean either, so it is a syntax error that names both spellings.
- **Test:** `TestSearchNegatesInsideFieldGroup`.
