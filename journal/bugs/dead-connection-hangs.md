# One dead connection ended `ingest` and froze `tail`

An independent tester of the clients found it. With the packets of an established HTTP/2 connection dropped, neither command recovered, although new connections worked.

- **Cause.** A timeout reset only the stream, so each retry used the same connection. Tail's polls had no timeout.
- **Fix.** HTTP/2 pings and TCP keepalives close a connection after 15 s of silence. A poll times out after 20 s.
- **Cost.** A probe every 5 s on an idle connection.
- **Test.** `TestTailRetriesOnANewConnectionIfTheOldOneIsSilent`.
