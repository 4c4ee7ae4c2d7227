# `e.name` of an unnested element was NULL

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** So was `tag` after `unnest(tags) AS tag`.
- **Cause:** Both names fell back to fields of the event.
- **Fix:** A dotted name that starts with an element selects its member, and a table function's alias names its column.
- **Test:** `TestUnnestedElementsHaveNamesAndMembers`.
