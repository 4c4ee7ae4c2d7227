# rsyslog dropped throttled batches behind an HTTP proxy

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** Through deploy/haproxy.cfg, 1,398 of 2,000 lines were stored.
- **Cause:** rsyslog retries only a failed transfer. The gateway closed the connection, which the proxy turned into a complete 502.
- **Fix:** The gateway sends the 429 or 503 one byte short, which a streaming proxy passes on. For such requests, deploy/haproxy.cfg closes
  the connection instead of sending its own 429, 502, 503 or 504. The documented action has a larger, disk-assisted queue.
- **Test:** `TestRsyslogGetsNoCompleteReplyToARetryableError`.
