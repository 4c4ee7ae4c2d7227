# Over TLS, libpq reported each cancel request as failed

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** The statement was cancelled, but psycopg's `cancel_safe()` raised `unexpected eof while reading`.
- **Cause:** The gateway closed the TCP connection and not the TLS one, so it sent no close_notify.
- **Fix:** Every session closes its TLS connection first.
- **Cost:** A client that does not read keeps its socket for up to 5 s more.
- **Test:** `TestCancelRequestOverTLSEndsWithCloseNotify`.
