# An edit of a rule's tables resolved its running incidents

- **Found by:** An independent test of alerts.
- **Symptom:** Adding a subquery on `spans` resolved an incident at once, which fired again after `for`.
- **Cause:** A row continued an instance only if both were read from the same tables.
- **Fix:** The instance takes the new tables, with the values and the snapshot of the new result, so limited keys and deletions treat it as data of those tables.
- **Cost:** It keeps the start time that the earlier tables gave. If a replaced destination awaits its resolution and the rule reads a further table, it still resolves and fires again, so that this destination gets no value from that table.
- **Test:** `TestEditOfTablesKeepsARunningIncident`.
