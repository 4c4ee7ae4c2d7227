# A late retry of events with IDs was stored twice

- **Found by** an independent check of recorded histories.
- **Symptom:** after the window, an identical request with event IDs and times in whole seconds, or with `Zorvane-First-Attempt`, was stored again, and brought deleted events back. So was any regrouped one, although the manual
  says that events with an ID and a time are stored once in whatever requests they arrive.
- **Cause:** the gateway decided twice what is recognizable. The reply's header counted event keys, and the request's ID and age did not. Files kept nothing by which an event ID could be found cheaply.
- **Fix:** one level, computed from the request as it was sent, gives the header, the request ID and the age. A file keeps a fingerprint of each timed row with an ID, which a writer looks up for the events that are older than the claims.
- **Cost:** 8.9 bytes and about 0.35 µs per timed event with an ID, and [a lookup for old ones](../sent-hashes.md#event-ids-after-the-window). A new `Idempotency-Key` no longer stores such an event again.
- **Test:** `TestIdenticalLateRetryOfEventsWithKeysIsStoredOnce`, `TestRegroupedLateRetryOfTimedIDsIsStoredOnce`.
