# A trace whose ID is a JSON number had no spans

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `GET /v1/traces/4815162342108151623` returned no spans, and the UI showed no link.
- **Cause:** Both took only strings for IDs.
- **Fix:** An ID that is a canonical integer also matches the number, and the UI links integers.
- **Test:** `TestTraceIDMatchesItsNumber`, `TestBrowser`.
