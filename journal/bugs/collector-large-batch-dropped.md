# The example Collector built requests that got a 413

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** It dropped 340,000 short records whose resource had 100 attributes.
- **Cause:** Its `max_size` counted bytes, but the limit on a flattened request counts resource attributes for each record.
- **Fix:** It splits requests at 4,096 records. A lower limit in bytes was not used, because a single record can exceed it.
- **Test:** `TestCollectorSettingForAPersistentQueueSplitsRequestsAndMergesNone`.
