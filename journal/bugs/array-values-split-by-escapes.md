# Equal arrays counted as different values

- **Found by:** An independent model tester of the query engine.
- **Symptom:** Three JSON spellings of one array were three groups.
- **Cause:** Arrays compare by their text, which has the sender's escapes.
- **Fix:** A query rewrites the escapes of an array when it loads the field, so existing files are covered too. Numbers and the order of members still compare as text.
- **Cost:** A decoded array column is searched for `\u` and `\/`, and copied if it has one.
- **Test:** `TestArraysIgnoreTheSpellingOfEscapes`.
