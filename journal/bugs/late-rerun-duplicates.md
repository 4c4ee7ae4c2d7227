# A late rerun repeated the requests that a killed run had in flight

It was a documented limit of `zorvane ingest`. The rerun stored up to 8 requests twice, and exited with 0.

- **Cause.** The checkpoint had no time of the first attempt, so a safe rerun and a late one got the same notice.
- **Fix.** It has that time. After an hour the command stops at such a request, and `--resume` sends it. Nothing can find out whether it was stored, because the cluster has forgotten the key.
- **What was dropped.** Refusing every pipe too: one unacknowledged banner would have ended each later run of its program. A short untimed start is sent.
- **Cost.** A rerun after a long outage needs the flag even if nothing was stored.
- **Still open.** Gateways do not know `--deduplication-window`, so the command assumes the default. With a shorter window it only gives the notice.
- **Test.** `TestLateRerunOfAnUnacknowledgedRequestIsRefused`, `TestUnacknowledgedBannerDoesNotBlockALaterPipe`.
