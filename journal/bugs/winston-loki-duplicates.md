# A regrouped retry was stored twice

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** winston-loki lost one reply and logged one more line. 1,001 lines were 2,001 rows.
- **Cause:** The client adds new lines to a failed batch, and by default only whole bodies were identified.
- **Fix:** Events get content keys, which writers claim as they do event IDs. A key has the event's time and fields, its number among equal
  events of the request, and either a `log.record.uid`, or the request's events up to its third earliest fractional time. A retry
  that only adds later lines keeps those.
- **Rejected:** Loki's own rule, of equal labels, time and line, loses a line that two replicas log in the same millisecond.
- **No fix possible:** The pushes `[A]` and `[A, B]` are a retry, or two replicas that each logged A. The bytes are equal and the gateway
  cannot know that a reply was lost. So a batch without IDs and with fewer than three times is still stored twice. The documented settings
  add IDs.
- **Also considered:** An anchor of one or two times. The pushes `[A, B]` and `[A, B, C]` are also two replicas that log a broadcast
  and its result, so each shorter anchor turns duplicates into losses. The sender's address is no evidence either: replicas share
  one behind NAT or a proxy, and a retry uses a new connection and perhaps another gateway. Refusing pushes without IDs would stop every stock Loki client.
- **Cost:** One claim for each Loki entry, as [for event IDs](../event-ids.md), and earlier use of overflow partitions. Content keys are
  omitted above `ingest_event_ids_per_second` and above the tenant's [share](../claim-shares.md). They are never refused.
- **Test:** `TestRegroupedLokiRetryIsStoredOnceAndRepeatsAreKept`, `TestRecordUIDsIdentifyEventsByDefault`, and winston-loki in
  test/clients.
- **Reported:** The reply to a short batch without IDs has `Zorvane-Deduplication: request`, and the usage counts it (`TestReplyAndUsageSayWhichRetriesAreStoredOnce`).
