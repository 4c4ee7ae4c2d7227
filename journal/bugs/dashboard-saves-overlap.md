# Overlapping and repeated saves of a dashboard

- **Cause:** a save read the dashboard and wrote it back unconditionally, so a slow one undid a later one. And after a lost reply, the next attempt appended the panel again, or drew a new dashboard ID.
- **Fix:** `If-Match`, compared in the transaction, with the UI repeating its change on 412. A dialog remembers what its attempts sent, and replaces such a panel if there are more equal ones than before that attempt.
- **Rejected:** a queue of saves in the tab does not help two tabs or users. An ID on each panel would change the stored form, and older dashboards have none.
- **Tests:** `TestBrowser/healthy/interrupted_saves`, `TestIfMatchReplacesOnlyTheNamedDashboardVersion`.
