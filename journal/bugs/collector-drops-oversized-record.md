# The example Collector acknowledged and dropped a record above 8 MiB

- **Found by:** Reading the cost of [an earlier fix](collector-merges-past-body-limit.md).
- **Symptom:** A request with a record of 9 MB got 200, and that record was not stored.
- **Cause:** `max_size` in bytes also had to keep [many short records](collector-large-batch-dropped.md) within the limit on a flattened request, and a batch has only one sizer.
- **Fix:** Two stages. The first splits at 16,384 records, and passes them over loopback to the queue, whose `max_size` is 32 MiB. The receivers refuse more than that.
  With `wait_for_result`, the first stage acknowledges only what the queue has accepted, so it has nothing to drain at a shutdown.
- **Checked on real processes:** A record of just under 32 MiB and 340,000 records with 100 resource attributes are stored, and a record of 32 MiB gets 400.
  With a full queue, 800 records of 150 KB were 800 rows after 95 failed attempts. After SIGTERM under load, 1,427 acknowledged records were 1,427 rows.
- **Rejected:** A higher `max_size` alone no longer splits those 340,000 records. A receiver limit of 8 MiB refuses ordinary batches of large records.
  A `batch` processor ignores a sender's timeout, so behind a full queue it would hold and later store every attempt.
- **Cost:** The Collector's CPU time for 256,000 records rose from 1.0-1.1 s to 1.7 s in three alternating runs. It needs a third port.
- **Two limits, tried later** with the Collector and a real cluster:
  - A full queue took half of a request of 32,768 records, and the sender retried. The gateway recognized that half as an equal request, unless the Collector had merged it with another
    sender's record. Then 16,384 log records without IDs were stored twice, which is a [retry that cannot be recognized](../event-ids.md#retries-that-cannot-be-recognized). Spans were stored once.
  - 16,384 records were stored with 2,040 resource attributes, and refused with 2,100. The estimate had been 600. No `max_size` excludes that, because the second stage merges small parts again.
- **The second limit was a loss, and the gateway now removes it.** No OTLP exporter splits a request after a 413. So a request that flattens past the limit is decoded again, and a resource or scope that would give its
  events more than their part of 8 million values goes to `_overflow`, which takes one value per event. Other senders' resources in a merged request keep their fields. Requests within the limit are decoded as before. Reasoned, not built:
  - Splitting by records after the Collector's queue: at a shutdown the queue would drain into a loopback receiver that has stopped.
  - Several queue records for one request: it would no longer be stored whole or not at all, and its cost would have no bound.
- **Test:** `TestExampleCollectorStoresManyRecordsOfAWideResource`, `TestSharedAttributesPastTheBatchLimitAreKeptInTheOverflowField`, `TestExampleCollectorForwardsARecordNearTheBodyLimit`, `TestExampleCollectorSplitsARequestOfManyShortRecords`, `TestExampleCollectorRefusesWhatItCannotQueue`.
