# A late retry of an ID with a future time was stored twice

- **Found by** an independent test of retries.
- **Symptom:** an event with an ID, from a source whose zone was two hours ahead, was stored again by an identical retry after the window. The manual also said that a `create` action is stored once with any `Idempotency-Key`,
  although that header turns its key off.
- **Cause:** writers looked an ID up only if its time was old enough for its claim to have expired. A future time says nothing of the age.
- **Fix:** they also look up an ID that is timed after its receipt by more than half a window, which is how far a sender's clock may be ahead. The manual is corrected.
- **Still open:** a retry that arrives within half a window of the event's time looks like any new event. Looking up every ID would find it, but then each commit of a tenant with IDs would need a catalog,
  and a catalog's outage would defer all its records. That was not built.
- **Cost:** such a source causes the lookups of a backfill: a call of a catalog per cycle, and a hash per event. Not measured.
- **Test:** `TestLateRetryOfIDsWithFutureTimesIsStoredOnce`, `TestKnownBugLateRetryOfAFutureIDIsStoredTwiceWhenItsTimeIsCurrent`.
