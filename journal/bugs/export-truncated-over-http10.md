# A failed export looked complete behind nginx

- **Found by:** independent model testers of queries and of request histories.
- **Symptom:** Over HTTP/1.0, an export whose later page failed ended cleanly with 20,000 of 400,000 events.
- **Cause:** The only signal was the missing final chunk, and HTTP/1.0 has no chunks.
- **Fix:** An HTTP/1.0 socket has a linger time of 0 during the export, so any close is a reset. The end of each page's last line is withheld until the next page, for proxies that hide a reset. Refusing HTTP/1.0 was rejected: it breaks working exports behind a default nginx. The header `Zorvane-Stale` now reports a stale export.
- **Cost and limits:** A page's last event is complete only once the next page arrives.
- **Behind HAProxy:** It turns the reset into an orderly close, so `deploy/haproxy.cfg` now refuses an HTTP/1.0 export with 505. With another configuration the bug stays.
  The only signal that such a proxy passes on is a `Content-Length` that the body misses, and that length is unknown until the last page. Spooling an export to learn it was not built:
  it takes unbounded disk on a gateway, and sends nothing meanwhile, so long exports would hit the read timeout of a default nginx, which also speaks HTTP/1.0.
- **Test:** `TestLoadBalancerRefusesExportsOverHTTP10`, `TestStreamedReplyOverHTTP10EndsCleanlyOnlyIfComplete`, `TestExportThatFailsBetweenPagesEndsInsideALine`, `TestExportReportsAStaleSnapshot`.
- **Expected failure:** `test/knownbugs/query/failed-export-behind-haproxy.py` shows it behind a HAProxy without that refusal.
