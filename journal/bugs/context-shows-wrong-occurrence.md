# Context showed the lines around another event

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** Of two identical lines with one `_time`, `zorvane context` and the UI always took the first.
- **Cause:** No client sent `occurrence`, which a list that starts with the newest event cannot know. An event with more fields or other arrays also counted as identical.
- **Fix:** A negative `occurrence` counts from the last. The command sends -1, and the UI counts the identical rows above. Events are compared whole.
- **What failed:** Comparing only whole events. `TestContextAndPatterns` sends some of an event's fields, so other fields are allowed if no event is identical.
- **Test:** `TestContextCountsOnlyIdenticalEventsFromEitherEnd`, `TestContextComparesReencodedArraysByValue`, and the browser case "context of identical lines".
