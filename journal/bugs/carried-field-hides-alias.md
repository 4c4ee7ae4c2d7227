# The wrong fields hid an alias

- **Found by:** A model, while it fixed `GROUP BY ALL`.
- **Symptom:** `SELECT c FROM (SELECT *, a + 1 AS c FROM logs WHERE c > 1)` had no rows. In `SELECT a AS b, b AS a, a + 1`, the last `a` was the alias.
- **Cause:** The rule "selected as a field" read the plan's outputs. Those are empty while the select list is bound, and later include the names that an outer query uses.
- **Fix:** The binder collects the selected fields from the select list first.
- **Test:** `TestOnlySelectedFieldsHideAliases`.
