# Clicking a value filtered one alternative, or also a subquery

- **Found by** an independent model tester of the clients, in a browser.
- **Symptom:** after `timeout or refused`, other services' timeouts stayed. With `trace_id IN (SELECT ...)`, even the clicked event vanished.
- **Cause:** only an upper-case `OR` got parentheses, and the predicate went into every `SELECT` of the first table.
- **Fix:** every spelling gets parentheses, and the predicate goes into the `SELECT`s whose rows reach the result, of any table.
- **Test:** `web/test/filter.test.js`.
