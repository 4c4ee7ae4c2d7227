# HTTP/2 pings closed a slow upload

An independent model tester of earlier fixes found it. At 64 kbit/s through nginx, none of 4,300 events was stored after 100 s.

- **Cause.** The ping that detects [a dead connection](dead-connection-hangs.md) timed out, presumably behind the request's body.
- **Fix.** The command line uses HTTP/1.1, where a timeout closes the connection and no ping is needed.
- **Cost.** One TLS connection per concurrent request. A request that is written to a dead connection waits for its timeout, 30 s for ingest, instead of 15 s.
- **Test.** `TestTransportDoesNotNegotiateHTTP2`.
