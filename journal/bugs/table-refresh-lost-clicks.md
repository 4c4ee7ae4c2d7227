# A table's refresh lost clicks and the focus

- **Found by** an independent test of the web UI.
- **Symptom:** 4 of 60 clicks on Silence did nothing.
- **Cause:** each poll replaced every row, also between the press and the release of the mouse button.
- **Fix:** rows have keys, and only changed cells are replaced. That covers alerts, silences, tenants, results and the headers of all tables.
- **Test:** `TestBrowser/healthy/click_during_refresh`.
