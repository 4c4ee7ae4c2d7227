# `IS TRUE` and `IS FALSE` were both false for 0 and 1

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `WHERE failed IS TRUE` missed `{"failed":1}`, which `WHERE failed` matched.
- **Cause:** The parser rewrote the test as `IS NOT DISTINCT FROM true`, which compares kinds.
- **Fix:** It uses the conversion of `WHERE`. Every condition now also reads the text from `->>` as a boolean.
- **Test:** `TestTruthTestsConvertLikeWhere`.
