# A Loki push was told that it may be retried in other batches

- **Found by** an independent test of clients.
- **Symptom:** a push got `Zorvane-Deduplication: events`, and its retry in two halves was stored again.
- **Cause:** the level counted content keys that include the push's three earliest lines. Those survive only a retry that keeps these lines.
- **Fix:** such keys give `request`. They are still claimed, so a retry that adds later lines is stored once. Keys without other lines cannot replace them: two senders can log equal lines at the same time.
- **Cost:** none.
- **Test:** `TestReplyAndUsageSayWhichRetriesAreStoredOnce`.
