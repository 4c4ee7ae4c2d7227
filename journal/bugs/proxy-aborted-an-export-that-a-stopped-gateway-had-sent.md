# The proxy aborted an export that a stopped gateway had sent

- **Found by:** An independent check of the fix for frozen gateways. No release had this bug.
- **Symptom:** A client read an export of 60,000 events at 400 kB/s through deploy/haproxy.cfg, and the gateway got SIGTERM. The transfer was aborted after about 46,000.
- **Cause:** The gateway closed its listener when the handler returned, with megabytes still in socket buffers. Two checks failed, and `on-marked-down shutdown-sessions` ended the stream.
- **Fix:** After an export that ends during a stop, the gateway answers health checks for all of `--drain-timeout`.
- **Cost:** Such a stop takes up to 20 s longer. A client that needs more time to read the buffered rest still sees a failure.
- **Test:** `TestStoppingGatewayAnswersHealthChecksAfterAnExport`.
