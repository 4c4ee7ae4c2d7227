# Panels took some aggregates for group keys

- **Found by** an independent model tester of the clients, in a browser.
- **Symptom:** a single value for `percentile_cont` showed the count beside it.
- **Cause:** the UI's list of aggregates lacked the newer ones, and `WITHIN GROUP` was read as `GROUP BY`.
- **Fix:** both are corrected. The test reads the names from the planner, so that the lists cannot diverge again.
- **Test:** `web/test/filter.test.js`.
