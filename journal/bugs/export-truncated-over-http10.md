# A failed export looked complete behind nginx

- **Found by:** independent model testers of queries and of request histories.
- **Symptom:** Over HTTP/1.0, an export whose later page failed ended cleanly with 20,000 of 400,000 events.
- **Cause:** The only signal was the missing final chunk, and HTTP/1.0 has no chunks.
- **Fix:** An HTTP/1.0 socket has a linger time of 0 during the export, so any close is a reset. The end of each page's last line is withheld until the next page, for proxies that hide a reset. Refusing HTTP/1.0 was rejected: it breaks working exports behind a default nginx. The header `Zorvane-Stale` now reports a stale export.
- **Cost and limits:** A page's last event is complete only once the next page arrives.
- **Behind HAProxy:** It turns the reset into an orderly close. The only signal that such a proxy passes on is a `Content-Length` that the body misses, and that length is unknown until the last page.
  Spooling an export to learn it was not built: it takes unbounded disk on a gateway, and sends nothing meanwhile. A refusal in `deploy/haproxy.cfg` left every other configuration wrong.
- **Second fix:** The gateway refuses HTTP/1.0 unless the request sets `allow_http_1_0`, and the rule in `deploy/haproxy.cfg` is gone. A default nginx now needs one line, which the error names.
- **Limit:** A proxy that forwards an HTTP/1.0 client as HTTP/1.1 hides the version. Only the unfinished last line marks the failure then.
- **Test:** `TestExportOverHTTP10NeedsAnOptIn`, `TestExportOverHTTP10IsRefusedBehindTheLoadBalancer`, `TestStreamedReplyOverHTTP10EndsCleanlyOnlyIfComplete`, `TestExportThatFailsBetweenPagesEndsInsideALine`, `TestExportReportsAStaleSnapshot`.
