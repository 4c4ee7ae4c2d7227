# A clicked filter hid the clicked event, or added rows

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** It happened after pasted text, and with joins, `MATERIALIZED`, `QUALIFY`, `DISTINCT ON` or an inner `LIMIT`.
- **Cause:** The appended term became a part of the pasted phrase. In SQL, the condition always went to the leftmost innermost table.
- **Fix:** Trailing `name:=value` terms are parsed apart. In SQL, the condition goes to the table whose `*` is selected, above any clause that chooses rows.
- **Test:** `TestPastedLineFindsItsEventAlsoWithFilters`, `web/test/filter-target.test.js`.
