# Two gateways with one name each admitted the whole quota

- **Found by** an independent tester of the gateway.
- **Symptom:** both were ready on the API port, and admitted 212 events/s at a quota of 100.
- **Cause:** the owner of a quota is a name, and only the internal port's readiness failed in the replaced process.
- **Fix:** the API port's readiness fails too, so a load balancer removes that process. The ready one admits 106 events/s.
- **Second fix:** a client that ignored `/readyz` still got the quota from each. The replaced process now answers every request with an API key
  with 503 `not_ready`, because no revocation waits for it either. Both together admit 106 events/s.
- **Cost:** of two gateways with one name, only the later serves tenants. One that is cut off from the metastore does not learn that it is replaced.
- **Test:** `TestReplacedGatewayIsNotReadyOnTheAPIPort`, `TestReplacedGatewayAcceptsNoAPIKey`.
