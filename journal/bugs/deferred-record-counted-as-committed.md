# A deferred request counted as committed

- **Found by** an independent check of recorded histories.
- **Symptom:** while a request was deferred and no compactor ran, a deletion returned 200 without counting its events, and a regrouped retry then stored them for good. In another case `wait_for_ingest` returned 200 without
  acknowledged events, and `lag_seconds` was too low.
- **Cause:** the wait of a deletion succeeded when its wait for deferred records timed out. A replay dropped a record for a winner that was not committed yet, and the waits took its removal for the commit of its events.
  The lag of an older snapshot ignored a record that had been replayed since.
- **Fix:** that wait fails with `ingest_not_visible`. A replay leaves a record deferred until its winner is committed, and so also checks a winner in its own partition for a loss. The lag of a snapshot before the tenant's last replay is unknown.
- **Cost:** a deletion gets 503 while a request of its tenant is deferred for over 20 s.
- **Test:** `TestDeferredRecordIsNotCommittedForAWaitOrALag`, `TestDeferredRecordIsNotDroppedForAnUncommittedRetry`.
