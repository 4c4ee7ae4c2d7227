# Baseline

Commit `811dd5d` is the first that runs the main job end to end and passes its test: 4,000 tenants, retries through both
gateways, a killed writer, queue node and gateway, a restart of the whole cluster, and the same events in DuckDB. Speed work is
measured against it.

    zorvane dev --data-dir DIR
    zorvane bench --data-dir DIR --rate 300000 --duration 30s

20 cores of an AMD EPYC (family 26) VM with one virtual disk, Go 1.26.8, `s3` profile, 20 dashboards, a new seed and cluster per run.
Builds and tests shared the machine (load average 13-21), which inflates CPU time; compare commits side by side, not with this table.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| CPU-s per million events | 10.31 | 12.46 | 10.30 |
| - gateway | 5.05 | 5.46 | 4.97 |
| - queue | 1.94 | 2.24 | 2.02 |
| - compactor | 1.21 | 2.15 | 1.22 |
| - writer | 0.81 | 0.87 | 0.85 |
| - metastore | 0.54 | 0.63 | 0.51 |
| - query-worker | 0.30 | 0.35 | 0.29 |
| - catalog | 0.19 | 0.22 | 0.19 |
| - object-store | 0.19 | 0.46 | 0.18 |
| - deduplicator | 0.10 | 0.09 | 0.08 |
| Ingest p50 / p99, ms | 15.8 / 28.7 | 16.9 / 28.8 | 16.8 / 31.3 |
| Freshness p50 / max of 60 probes, s | 2.1 / 3.7 | 2.3 / 3.7 | 2.1 / 3.7 |
| Panel p50 / p99, ms | 5.8 / 78 | 6.2 / 132 | 6.5 / 101 |
| Stored bytes per event, 4,000 tenants | 33.0 | 33.1 | 33.0 |

The gateway's 5 µs per event is three times what its stages cost in microbenchmarks (1.5-1.8 µs), so the first gains are likely
outside the hot loops.
