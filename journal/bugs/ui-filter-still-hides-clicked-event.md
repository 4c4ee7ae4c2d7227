# "Filter for this value" hid the clicked event in three more forms

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The result was empty if a subquery read the same `WITH` item, or the search ended in `not` or a backslash.
- **Cause:** The filter changed the shared item, or the end of the search applied to the filter.
- **Fix:** The filter goes to the reference, a search with a final keyword gets parentheses, and a backslash does not escape the space before a final `:=` term.
- **Test:** `TestSearchFilterFollowsFinalBackslashOrKeyword` and `web/test/filter-target.test.js`.
