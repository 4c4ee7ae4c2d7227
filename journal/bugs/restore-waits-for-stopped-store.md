# A restore waited over a minute for a store that refused connections

- **Found by** an independent test of the operator's tools.
- **Symptom:** with one of three stores killed, the restore of one event took 66 s, and did not name the store.
- **Cause:** only timeouts opened a command's circuit breaker, so each listing repeated its retries.
- **Fix:** failures to connect count too.
- **Cost:** a command gives up on a store that is down for 10 s, as it does on a frozen one.
- **Test:** `TestCommandWaitsForAnEndpointThatRefusesConnectionsOnce`.
