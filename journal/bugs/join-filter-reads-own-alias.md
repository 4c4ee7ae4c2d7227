# In a join, `WHERE` read an alias instead of the field

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `SELECT l.status // 100 AS status ... WHERE status >= 500` had no rows.
- **Cause:** An earlier fix deferred the error for an ambiguous name, and that name never equalled `l.status`.
- **Fix:** The name keeps its candidate fields, and is refused if one of them hides the alias.
- **Test:** `TestAliasDoesNotHideJoinedField`.
