# A comparison did not shift now()

- **Found by** an independent test of inputs.
- **Symptom:** a panel with `_time > now() - INTERVAL 3 HOUR` showed 0 for yesterday.
- **Cause:** only the request's range was moved back.
- **Fix:** the UI replaces `now()`, `today()`, `current_timestamp` and `current_date` in the earlier statement. A member of the request would also have worked, but not with a gateway of the previous release.
- **Test:** `TestBrowser/healthy/compared_rows/current_time`.
