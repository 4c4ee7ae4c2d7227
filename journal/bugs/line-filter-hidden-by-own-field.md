# A filter on the member `message` of JSON lines matched nothing

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The sidebar counted 3 lines with a value, and its filter matched none.
- **Cause:** The filter was a search term, which reads a line only if the event lacks the field.
- **Fix:** In SQL such a filter uses `line_field`. In a search, a filter on `_time` or on the name of a line field is refused if the events have that field.
- **Left:** In a search, a term on another name still prefers the event's own field.
- **Test:** `web/test/filter.test.js`.
