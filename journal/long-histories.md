# Long histories

These runs simulate 30 and 400 days of operation. Each was made once, on a build between 0.1.0 and the current one, and was not repeated.

## Thirty days

On 25 server cores, 42 days of 90 s each ran at 200,000 events/s from 4,000 tenants. All 756 million events were stored exactly once. That build had a 3 s flush.

    zorvane catalog --compaction-interval 4s --minute-tier-interval 18s --hour-tier-interval 90s \
        --garbage-grace-period 5s --scrub-interval 630s --deduplication-window 2m --backup-interval 30s
    zorvane bench --rate 200000 --dashboards 27 --searches 2 --retention 45m --duration 63m --query-timeout 30s --no-compact

| day | files | metastore | one store's disk | due jobs | catalog's memory |
|---|---|---|---|---|---|
| 10 | 84,000 | 19 MB | 4.8 GB | 2 | 230 MB |
| 31 | 227,600 | 26 MB | 12.3 GB | 2 | 290 MB |
| 37 | 227,400 | 26 MB | 12.6 GB | 1 | 283 MB |

Freshness p99 was 3.6 s and search p99 343 ms. During the daily merges, ingest and panel p99 were 48 and 236 ms, against 51 and 209 ms between them.
With every tier, all processes took 12.3 CPU-s per million events, and the compactor 2.2 of those.

## 400 days of history

`go run ./test/scale load-month --days 400 --entries 24800000 --seal` adds the entries of 400 days at full size, [sealed](../docs/formats/manifest.md#sealing-and-reading) day by day
as the controller would. The files have 10 events, and sealed ones have no objects. The cluster is `zorvane dev --object-faults none`, idle, on 4 CPUs
of a busy machine, with its disks in memory.

| measure | 30 days, `--seal-delay 0` | 30 days | 400 days |
|---|---|---|---|
| Files | 1.86 million | 3.0 million | 24.8 million |
| Entries in the metastore; of which manifests | 1.86 million; 0 | 188,000; 26,000 | 167,000; 63,000 |
| Manifests in the bucket | | 0.3 GB | 2.7 GB |
| From a kill of both catalogs to the next answer | 16-19 s | 2.1-2.5 s | 2.2-2.7 s |
| Memory of a catalog after its start | 1.5-1.7 GiB | 0.2 GiB | 0.2 GiB |
| Memory of the controller 45 s later | 2.1 GiB | 0.9 GiB | 4.3-5.3 GiB |
| Backup | 355 MB in 10 s | 51 MB in 1 s | 52 MB in 1 s |
| Restore, from `download-backup` to the end of `finish-restore` | over 8 minutes; stopped | not measured | 43 s |
| Files of the largest table | 180,000 | 289,000 | 2.4 million |
| Its `count(*)` after a start | 69 ms | 0.4-0.6 s | 4-5 s |
| The same count again | 64-85 ms | 41-145 ms | 0.5-1.3 s |

A restore of sealed history reads one byte of each entry's object. Any other restore, and one without the whole change log, lists every pack, at about
31 µs each on an `object-store` node. The controller's regular listing was not measured with 25 million objects.

The controller's memory has been reduced since, and was not measured again at this size.
Sealing the first column's entries in a running cluster took 211 s. Counts stayed equal meanwhile, and took at most 249 ms.

## Toward 150 million events/s

A month then has 16 million final files, of which the metastore holds one or two days. In a simulation, final files of 4 GiB make that 2.1 million, for 64% more rewrites.
[They are not built](steady-state.md#ten-times-the-entries).

    go test ./internal/controller/planner -run '^$' -bench Tenfold -benchtime 1x
