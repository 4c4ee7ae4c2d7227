# One dead connection ended `ingest` and froze `tail`

An independent model tester of the clients found it. With the packets of an established HTTP/2 connection dropped, neither command recovered, although new connections worked.

- **Cause.** A timeout reset only the stream, so each retry used the same connection. Tail's polls had no timeout.
- **Fix.** The client uses HTTP/1.1 ([pings failed](http2-ping-breaks-slow-upload.md)), so a timeout closes the connection. TCP keepalives close it after 15 s of silence. A poll times out after 20 s.
- **Cost.** A probe every 5 s on an idle connection.
- **Test.** `TestTailRetriesOnANewConnectionIfTheOldOneIsSilent`.
