# `zorvane ingest` never finished on a slow link

An independent model tester of the clients found it. A file of 10 MB failed after 746 s at 512 kbit/s.

- **Cause.** Eight requests shared the link, and each was cancelled after a fixed 30 s.
- **Fix.** Concurrency starts at 1 and follows the duration of requests. A call's timeout doubles after it expires, up to 2 minutes. A timeout on progress was rejected, because the buffers of sockets and proxies hide progress.
- **Cost.** An upload reaches 8 concurrent requests after 7 replies.
- **Test.** `TestConcurrencyFollowsTheDurationOfRequests`, `TestIngestTimeoutGrowsOnASlowLink`.

With timestamped lines and segmentation offload turned off on the shaped loopback device, 12 MB took 65 s; without the fix, 9% was stored after 240 s.
With offload on, the link was mostly idle and the upload did not finish in 240 s. The probable cause is that a packet of 64 KiB exceeds the shaper's queue of 64,000 bytes.
