# `zorvane query` hung when it retried on a dead connection

An independent model tester of earlier fixes found it. With packets dropped during the wait after a 429, the command still ran after 75 s.

- **Cause.** A query has no timeout, and TCP sends no keep-alive probe while data is unacknowledged.
- **Fix.** A call without a timeout closes the idle connections after each retry delay.
- **Cost.** A new connection for each such retry. A connection that fails just as a request is written still waits for the retransmission limit of TCP.
- **Test.** `TestCallWithoutTimeoutRetriesOnANewConnection`.
