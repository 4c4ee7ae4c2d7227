# Restarts of queue nodes turn off the deduplication of regrouped retries

- **Found by** an independent model tester who checked a record of requests against the promises.
- **Symptom:** with a `--max-claims-bytes` of 128 MiB, the queue nodes restarted four times, a few seconds apart. Regrouped OTLP retries then stored 20 records as 38 rows, although the claims took under 1 KB.
- **Cause:** each start begins a WAL segment, which is up to a sixteenth of the budget. The previous one counts in full until it is relocated, 10 s after the last start. Gateways claim no content keys from 25% on.
  The same figure throttles event IDs, and makes the controller expire claims that it would otherwise keep.
- **Fix:** a claims partition reports the sparse segments from before the last start by their retained bytes. Other segments, data partitions and a full WAL count as before, and so do the limits on disk space.
- **Cost:** each status reply of a claims partition iterates over the segments.
- **Left as it is:** relocation starts at once from half of the budget on, but a WAL that still reaches its budget reports whole segments.
- **Test:** `TestRestartsDoNotRaiseUsedPercentOfClaimsPartition`, which reads 34% without the fix. The tester's case now stores 20 rows.
