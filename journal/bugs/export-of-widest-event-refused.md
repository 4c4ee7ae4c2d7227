# Ingest refused the export of an event with 10,000 fields

- **Found by:** an independent model tester of queries.
- **Symptom:** The export of such an event, sent without a time, got `event_limit_exceeded`.
- **Cause:** The `_time` that export adds counted toward the limit.
- **Fix:** The JSON field that becomes `_time` does not count.
- **Cost and limits:** None.
- **Test:** `TestEventTimeDoesNotCountTowardTheFieldLimit`.
