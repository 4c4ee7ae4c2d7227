# A failed export looked complete behind nginx

- **Found by:** independent model testers of queries and of request histories.
- **Symptom:** Over HTTP/1.0, an export whose later page failed ended cleanly with 20,000 of 400,000 events.
- **Cause:** The only signal was the missing final chunk, and HTTP/1.0 has no chunks.
- **Fix:** An HTTP/1.0 socket has a linger time of 0 during the export, so any close is a reset. The end of each page's last line is withheld until the next page, for proxies that hide a reset. Refusing HTTP/1.0 was rejected: it breaks working exports behind a default nginx. The header `Zorvane-Stale` now reports a stale export.
- **Cost and limits:** A page's last event is complete only once the next page arrives.
- **Test:** `TestStreamedReplyOverHTTP10EndsCleanlyOnlyIfComplete`, `TestExportThatFailsBetweenPagesEndsInsideALine`, `TestExportReportsAStaleSnapshot`.
