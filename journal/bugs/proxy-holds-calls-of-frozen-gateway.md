# Behind HAProxy, a query to a frozen gateway waited for an hour

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Queries that were sent before the health check failed had no reply after 60 s.
- **Cause:** HAProxy keeps the requests of a server that it marks down. Aborting them would also have aborted those of a draining gateway.
- **Fix:** Queries and administration have their own backend, in which a 503 means draining, and no reply aborts the requests. A stopping gateway keeps its listener open until those calls end.
  Ingest stays outside, because its clients have timeouts, and a saturated gateway can miss a check.
- **Cost:** One more health check a second. The queries of a tenant that is being balanced stay on its shard. With this file, a gateway of the previous release loses its running queries 10 s after SIGTERM.
- **Test:** `TestHAProxyAbortsTheQueryOfAFrozenGatewayButNotOfADrainingOne`, `TestStoppingGatewayAnswersHealthChecksUntilItsCallsEnd`.
