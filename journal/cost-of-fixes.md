# What the fixes in bugs/ cost

Many of the fixes touch the ingest or query path, each by a little, so we measured them together: `e8f4b64` against `b74986e`, in three alternating runs on
an otherwise idle VM with 32 AMD EPYC cores. Each bug's file has its costs in availability and formats.

    zorvane dev --data-dir DIR
    zorvane bench --data-dir DIR --rate 500000 --duration 15s
    zorvane bench --data-dir DIR --queries reference --query-events 2000000 --query-runs 4 --no-query-cold

| measure | before | after |
|---|---|---|
| Server CPU, s per million events | 7.02, 6.49, 6.13 | 6.28, 6.62, 5.97 |
| Of that, the metastore | 0.28, 0.29, 0.27 | 0.33, 0.36, 0.31 |
| Ingest p99, ms | 35.8, 33.1, 32.9 | 33.2, 33.4, 32.9 |
| Freshness p99, s | 2.70, 2.73, 2.45 | 2.66, 2.69, 2.69 |
| Panel p99, ms | 164, 121, 86 | 164, 126, 122 |
| Nine warm queries, geometric mean of CPU, ms | 22.3, 16.6, 14.8 | 17.8, 16.1, 15.0 |

Only the metastore's CPU is outside the earlier range, by about a fifth. Writers now read and write it once more for each pack, and read it once more for each trim.
The workload is NDJSON, so it does not show the cost of a claim for each Loki entry, which was not measured.
