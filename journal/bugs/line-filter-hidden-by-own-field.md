# A filter on the member `message` of JSON lines matched nothing

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The sidebar counted 3 lines with a value, and its filter matched none.
- **Cause:** The filter was a search term, which reads a line only if the event lacks the field.
- **Fix:** In SQL such a filter uses `line_field`. In a search, a filter on `_time`, or on the name of the field that holds every line, is refused.
- **Failed attempt:** The refusal first applied if any event had the field. A second independent model tester showed that one event with `msg` then blocked a right filter on the lines of all others.
- **Second fix:** Any other term, such as `level:=error`, still read the event's own field. The syntax has no term that reads only the line, so a click
  now turns the search into SQL with `line_field` if any event has the field. That replaces the refusal.
- **Cost:** The result is then that of SQL: the newest 1,000 events, without the histogram or Follow.
- **Test:** `web/test/filter.test.js`, `TestBrowser`.
