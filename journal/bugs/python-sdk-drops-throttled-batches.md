# The Python SDK dropped each throttled batch with the documented settings

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** 2,048 of 6,000 spans were stored for a tenant with 1,000 events a second. No acknowledged span was lost.
- **Cause:** The HTTP exporter of 1.40 retries only 408 and 5xx. The SDK also reads `OTEL_EXPORTER_OTLP_TIMEOUT` in seconds, so the documented value was over 8 hours.
- **Fix:** docs/agents.md gives gRPC and a timeout of 60 for Python. The gateway keeps 429, which other clients need to tell a throttle from an outage.
- **Test:** None in CI, which lacks the SDK. In a run with these settings and 1,000 events a second, all 6,000 spans and 6,000 logs were stored, against 1,536 and 512 over HTTP. At 150 a second, one batch of each was dropped, as the SDK stops after six attempts.
