# A service's link listed other spans than its row counted

- **Found by** an independent test of the web UI.
- **Symptom:** 49 errors on the map opened as 98 spans.
- **Cause:** the map counts requests by their status. The link searched all spans by their level, over a range that had moved on.
- **Fix:** the list selects requests with the map's conditions, over the map's range, and gives their total. Search syntax cannot express the rule for a service without root, server or consumer spans.
- **Cost:** one more query for that list. The conditions are in the gateway and in the UI, and the test compares the two.
- **Test:** `TestBrowser/healthy/service_requests`.
