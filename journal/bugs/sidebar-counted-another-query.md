# The sidebar showed the counts of another query

- **Found by** an independent test of the web UI.
- **Symptom:** beside SQL it had the whole table's counts, and during a slow search the previous one's, without a mark.
- **Cause:** it counts a search, which is empty for SQL, and changed only when its replies arrived.
- **Fix:** it says what it counts beside SQL and while following, and is marked stale from the start of the next query. Aggregates and joins have no events to count, so it stays a list of the table's fields.
- **Test:** `TestBrowser/healthy/sidebar_scope`.
