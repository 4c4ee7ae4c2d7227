# With SQL in the box, a filter on a field inside lines matched nothing

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** A click on a top value gave no rows, and its exclusion all. A filter on a field named `window` was a syntax error.
- **Cause:** The filter named a field of the event. The UI's list of reserved words lacked some of the parser's.
- **Fix:** The filter is a `search` on one table, and `line_field` elsewhere. Such a field has no column button, since its column was empty. A test compares the lists of words.
- **Test:** `web/test/filter.test.js`, `TestBrowser`.
