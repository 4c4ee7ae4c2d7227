# A dashboard's range was not the one that it showed

- **Found by** an independent test of the web UI.
- **Symptom:** a panel over 7 days counted 782, and 768 when opened in Search. A search over 7 days that was saved to a new dashboard got 15 minutes.
- **Cause:** the start is rounded down to a bucket, but the link and the editor's preview used the unrounded range. A new dashboard always had the default range.
- **Fix:** the toolbar shows the rounded range, and a panel's link carries the range of the result on display. The rounding stays, because stored aggregates answer only whole buckets. A new dashboard takes the search's range.
- **Cost:** Open in search gives an absolute range.
- **Test:** `TestBrowser/healthy/dashboard_range`.
