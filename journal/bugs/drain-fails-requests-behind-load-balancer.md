# A gateway's drain and refusals broke connections

- **Found by:** A test of `cda77a7` behind a load balancer.
- **Symptom and cause:** A draining gateway sent no GOAWAY or `Connection: close`, so clients stayed. An oversize chunked body after `Expect` was left unread, and its client got a reset instead of 413.
- **Fix:** A drain fails the health checks for `--drain-delay`, and then ends each connection with a reply. A refused body is read after its reply is flushed.
- **Cost:** A gateway serves for 8 s after SIGTERM.
- **Tests:** `TestGatewayConnections`, `TestGatewayRestartsAreInvisibleBehindHAProxy`.
