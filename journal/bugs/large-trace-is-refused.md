# A trace with over 100,000 logs could not be opened

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** `GET /v1/traces/{id}` answered `result_too_large`, as did `POST /v1/fields` with over 100,000 names.
- **Cause:** Their statements had no `LIMIT`.
- **Fix:** After that error they run again with one, and the reply has a warning. The first attempt keeps no `ORDER BY`, so that it searches all files at once.
- **Test:** `TestTraceWithMoreLogsThanOneResultHoldsIsTruncated`, `TestMoreFieldsThanOneResultHoldsAreTruncated`.
