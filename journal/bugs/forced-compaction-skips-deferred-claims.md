# Forced compaction succeeded while events were invisible

- **Found by** an independent model tester of the promises.
- **Symptom:** 83 of 502 acknowledged events were visible when `POST /admin/v1/compact` returned.
- **Cause:** a record with a [deferred claim](../../docs/formats/claim.md) counts as committed. The change that added those made only `wait_for_ingest` wait for them.
- **Fix:** forced compaction waits for them too.
- **Test:** `TestForcedCompactionWaitsForDeferredClaims`.
