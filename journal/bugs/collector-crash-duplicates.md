# A Collector with a persistent queue duplicated records after a crash

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** After six kills, 7,650 records were 8,250 rows.
- **Cause:** The example merged queue entries, and merged them in another way after a restart.
- **Fix:** With `min_size: 0`, each entry is sent by itself, so its body is the same on every attempt. The same run stores 7,650 rows. That
  setting is now part of the documented persistent queue. The tester's script lacks it, so it still fails. The example also pings idle HTTP/2 connections.
- **What failed:** `min_size: 0` in the example itself. A second independent model tester sent equal one-record requests within a millisecond, and
  20 of 60 were stored. The example's queue is in memory and repeats nothing after a crash, so it merges again. With a persistent queue, that limit of keyless requests remains.
- **Cost:** With a persistent queue, the gateways get as many requests as the Collector does.
- **Test:** `TestCollectorSettingForAPersistentQueueSplitsRequestsAndMergesNone`, `TestExampleCollectorMergesSmallEqualRequests`.
