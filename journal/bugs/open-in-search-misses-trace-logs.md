# "Open in search" missed logs that the page of a trace lists

- **Found by:** An independent model tester of the clients.
- **Symptom:** The link found no log that has the ID in `traceId` or `trace.id`.
- **Cause:** It searched only `trace_id`, and only in the spelling of the address.
- **Fix:** It searches the names and spellings that the API does.
- **Test:** `TestBrowser`.
