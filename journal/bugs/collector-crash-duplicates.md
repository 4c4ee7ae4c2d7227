# A Collector with a persistent queue duplicated records after a crash

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** After six kills, 7,650 records were 8,250 rows.
- **Cause:** The example merged queue entries, and merged them in another way after a restart.
- **Fix:** With `min_size: 0`, each entry is sent by itself, so its body is the same on every attempt. The same run stores 7,650 rows. The
  example also pings idle HTTP/2 connections.
- **Cost:** The gateways get as many requests as the Collector does.
- **Test:** `TestExampleCollectorSplitsRequestsAndMergesNone`.
