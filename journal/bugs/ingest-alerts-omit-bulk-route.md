# The alerts ignored `_bulk` and the PostgreSQL port

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** 81 of 82 `_bulk` requests got 503, and `ZorvaneIngestFailing` was not pending.
- **Cause:** The rules list their routes, and lacked these.
- **Fix:** Both ingest alerts include `_bulk`, and `ZorvaneQueriesFailing` the PostgreSQL port.
- **Test:** `deploy/prometheus/alerts_test.yaml`.
