# Behind HAProxy, closing the connection did not cancel a query

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** 15 s after Ctrl-C, the query was still running, and the tenant's next one got 429.
- **Cause:** Without `option abortonclose`, HAProxy waits for the reply of a request whose client has closed.
- **Fix:** `deploy/haproxy.cfg` sets it.
- **Cost:** A client that half-closes its connection after its request may get no reply.
- **Test:** `TestClosedConnectionCancelsARequestThroughHAProxy`.
