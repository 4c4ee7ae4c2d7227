# `$q IS NULL OR search($q)` failed for All

- **Found by** a test with inputs like those of public bug reports.
- **Symptom:** a panel with that condition got 400 "search takes one constant string" while its variable was All.
- **Cause:** `search` refused a NULL argument, unlike the other functions.
- **Fix:** it returns NULL.
- **Test:** `TestSearchOfNullIsNull`.
