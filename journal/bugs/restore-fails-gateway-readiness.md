# Stopping the catalogs stopped ingest behind a load balancer

- **Found by** an independent model tester of client histories.
- **Symptom:** haproxy accepted 0 of 20 requests during a restore.
- **Cause:** `/readyz` needed a successful query, which failed on every gateway alike.
- **Fix:** queries delay only the first readiness, by 30 s at most.
- **Cost:** a gateway that reaches the queue and no query worker stays in the balancer.
- **Test:** `TestQueryOutageDelaysOnlyTheFirstReadiness`.
