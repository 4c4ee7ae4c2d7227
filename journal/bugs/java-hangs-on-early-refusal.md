# Java 17's HTTP/2 client hung after an early refusal

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A body that took over 500 ms to send got no result in place of 503.
- **Cause:** The gateway reset the stream 500 ms after its reply, which RFC 9113 allows and that client mishandles.
- **Fix:** Arriving data renews the delay, up to 64 MiB and 2 minutes. The manual also tells Node.js senders to use HTTP, because their gRPC exporter drops a throttled batch.
- **Cost:** The gateway receives the rest of a refused body from a client that does not stop, as over HTTP/1.
- **Test:** `TestHTTP2ResetFollowsTheLastDataOfARefusedBody`.
