# The example Collector merged large records into a request that got 413

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** After an outage of 25 s, 288 of 800 records of 150 KB were stored.
- **Cause:** Batches were sized in records, so a backlog was merged into requests of 38 MB.
- **Fix:** Batches are sized in bytes: merged up to 1 MiB, and split at 8 MiB. The same run stores 800. A persistent queue merges nothing, so it keeps the limit in records.
- **Cost:** A batch has only one sizer. The Collector now drops a single record above 8 MiB, though not its neighbors ([since fixed](collector-drops-oversized-record.md)). By calculation, one received request
  with over 30 million pairs of a record and a resource attribute within 8 MiB gets 413 again. Both take far rarer input than a mean record of 128 KiB.
- **Rejected without a run:** A `queue_size` of 32 MiB bounds every request, but buffers an eighth of an outage. A lower `min_size` in records lets equal requests count as retries sooner.
  A `batch` processor as a second limit acknowledges before the queue does. A second exporter behind a loopback receiver cannot drain once that receiver stops.
- **Test:** `TestExampleCollectorDoesNotMergeRequestsOfLargeRecords`.
