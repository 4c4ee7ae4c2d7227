# A frame of a stack trace had another event key in another batch

- **Found by:** An independent model tester of the core.
- **Symptom:** OTLP records with IDs were stored twice if a retry separated them from the line with their timestamp.
- **Cause:** The key includes the event's time, which such a record takes from the record before it or else from its observed time.
- **Fix:** The key has the time that the record would have alone in its request. A key without a time
  [lost events](event-id-ignores-otlp-time.md).
- **Test:** `TestInheritedTimeIsNoPartOfAnEventKey`.
