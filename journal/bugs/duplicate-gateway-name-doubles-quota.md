# Two gateways with one name each admitted the whole quota

- **Found by** an independent tester of the gateway.
- **Symptom:** both were ready on the API port, and admitted 212 events/s at a quota of 100.
- **Cause:** the owner of a quota is a name, and only the internal port's readiness failed in the replaced process.
- **Fix:** the API port's readiness fails too, so a load balancer removes that process. The ready one admits 106 events/s.
- **Left:** a client that ignores `/readyz` and sends to both still gets the quota from each.
- **Test:** `TestReplacedGatewayIsNotReadyOnTheAPIPort`.
