# Behind HAProxy, a truncated export looked complete over HTTP/2

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After its gateway was killed, `curl --fail` exited with 0, with 19,999 of 400,000 events.
- **Cause:** The gateway marks a failure by omitting the final chunk. HAProxy 2.6.12 turns that into a regular END_STREAM, and `deploy/haproxy.cfg` preferred HTTP/2.
- **Tried:** With a mock backend, curl exited with 0 after a close or a reset under each of `abortonclose`, `nolinger`, `http-no-delay`, `httpclose`, a trace filter and compression.
  The finder had tried an HTTP/2 backend. A killed gateway can send no trailer, and the length is unknown.
- **Fix:** The proxy prefers HTTP/1.1. A client that offers only HTTP/2 gets 505 for an export, and for usage as CSV. The Go client also fails an export that ends inside a line.
  The gateway now refuses [HTTP/1.0](export-truncated-over-http10.md) on any hop that `Via` names.
- **Cost:** Browsers use HTTP/1.1 through the proxy, and so about six requests at a time. A gRPC client that offers both protocols gets HTTP/1.1. The first version of the fix lost its status, because a reply with `Content-Length` has no trailers, so the proxy removes that header. No such client was available to test. Neither effect on speed was measured.
- **No fix possible:** A proxy that forwards HTTP/1.0 as HTTP/1.1 without `Via` sends the same bytes for both kinds of client, and chooses itself how its reply ends.
- **Test:** `TestTruncatedExportFailsForEveryClientOfHAProxy`, `TestGRPCOverHTTP1ThroughHAProxyGetsItsStatus`, `TestExportIsRefusedIfViaNamesHTTP10`, `TestExportThatEndsInsideALineFails`.
