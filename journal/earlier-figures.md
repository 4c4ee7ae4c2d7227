# Earlier figures

These figures were published until [the runs for the current page](release-measurements.md). Most were not repeated. "This version" and "the current build" mean the build of each section.

| section | commit |
|---|---|
| The main job | `9fd9b0d0`; the second table is of `c4e3f66b` |
| Ingest beside release 0.1.0 | `ecccd351` |
| Ingest on separate machines | `4cb123b` |
| Ingest on one machine, beside VictoriaLogs | recorded in `d3457869` |
| 40,000 tenants | recorded in `0b24df03` |
| Queries beside DuckDB and VictoriaLogs | `33de61e`; the second table was recorded in `2089624b` |
| Refreshes | recorded in `2cd51f53` |
| Large scans | `d0db88e` |
| Dashboards and the catalog | `cda77a7` |
| The others | before `4c553fa`, which is release 0.2.0 |

## The main job

    scripts/run-main-job.sh ./zorvane --duration 70s --disturbances 20s

300,000 events/s and 144 dashboards over 11 billion events of linked history, from empty caches and through [every failure](../docs/development.md), on one AMD EPYC VM with 32 cores.
That is a fiftieth of the full rate. The host withheld 0.1% of the CPU. Every run stored each event exactly once, and no answer was wrong.

| measure | run 1 | run 2 | run 3 |
|---|---|---|---|
| Gates passed, of 41 | 37 | 40 | 40 |
| Ingest p50 / p99, ms | 22 / 40 | 21 / 39 | 21 / 39 |
| Freshness p50 / p99, s, including 20 s without a metastore quorum | 1.5 / 22 | 1.6 / 21 | 1.5 / 20 |
| First load: seconds until half / 90% / all of the dashboards have no further panel over 1 s | 5 / 18 / 53 | 6 / 19 / 53 | 8 / 19 / 53 |
| The same for all dashboards on new workers | 0 | 0 | 0 |
| Failed panels, of 24,192, including the first load | 219 | 218 | 208 |
| Mean panel latency in the calm period, ms | 65 | 68 | 65 |
| Panel p99 in the worst 10 s without a zone, s | **24.8** | **10.4** | **10.5** |
| Panel p99 in the last 50 s, ms: windows of up to a day | 183-396 | 147-166 | 128-179 |
| The same for 7 days | **11,151** | 125 | 131 |
| Uncached scans of 460 million rows, beside a spike and failed writers, s | 0.8-1.5 | 0.9-1.6 | 0.7-1.6 |
| Slowest of 8 ID searches over 29 days, s | 0.38 | 0.50 | 0.41 |
| CPU seconds per million events: all roles / query workers | 45 / 27 | 36 / 20 | 37 / 20 |

These runs are of `9fd9b0d0`. All three missed the panel p99 while a zone was lost, and run 1 also had failed panels then and after the zone's return.
The read of checkpoints that caused it is fixed. **One run of the fixed build passed all 41 gates**, with a panel p99 of 0.49 s without the zone.
The cause has not been isolated. [journal/shared-scans.md](shared-scans.md#the-main-job-through-its-failures) compares these runs with an earlier build that passed those gates.

Three later runs, of `c4e3f66b`:

| measure | run 1 | run 2 | run 3 |
|---|---|---|---|
| Gates passed, of the driver's 47 | **46** | 47 | 47 |
| Ingest p99 in the worst period, ms | 39 | 75 | 41 |
| First load: seconds until half / all of the dashboards have no panel over 1 s | 8 / 59 | 11 / 60 | 5 / 50 |
| Failed panels, of 24,192: in the first load / as all query workers are killed | 70 / 191 | 80 / 192 | 17 / 192 |
| Panel p99, ms: calm | 159 | 155 | 151 |
| Beside a spike, three scans and failing writers | 161 | 170 | 221 |
| On new query workers, once they are ready | 299 | 484 | 420 |
| Without a zone | **2,987** | 678 | 479 |
| Without a metastore quorum | 178 | 200 | 179 |
| Worker CPU per refresh of 8 panels in the last 50 s, ms | **79** | **80** | **69** |
| Rows scanned per new row in that time: large / small tenants | 12 / 4.1 | 19 / 1.0 | 15 / 1.0 |
| Three uncached scans of about 450 million rows, s | 0.7-1.3 | 0.7-1.4 | 0.9-1.5 |
| Slowest of 8 ID searches over 29 days, s | 0.19 | 0.32 | 0.70 |

## Ingest beside release 0.1.0

`ecccd351`, release 0.1.0 and `811dd5d` alternated three times on one VM, at 800,000 events/s. CPU is in seconds per million events, and single values are medians.

| measure | this version | 0.1.0 | baseline |
|---|---|---|---|
| **CPU, each run** | **5.58, 5.22, 5.46** | 5.13, 5.33, 5.02 | 7.49, 7.81, 7.90 |
| This version's CPU relative to it | | 1.09, 0.98, 1.09 | 0.74, 0.67, 0.69 |
| Gateway | 2.21 | 2.31 | 3.76 |
| Compactor | 1.07 | 1.01 | 1.24 |
| Writer | 0.70 | 0.60 | 0.87 |
| Queue | 0.57 | 0.57 | 1.07 |
| Metastore, catalog and deduplicator | 0.46 | 0.26 | 0.43 |
| Query worker | 0.24 | 0.17 | 0.23 |
| Object store | 0.22 | 0.21 | 0.18 |
| Ingest p50 / p99, ms | 25 / 40 | 17 / 31 | 17 / 32 |
| Time until an event is visible, p99, s | 2.9 | 3.7 | 3.9 |
| Panel p50 / p99, ms | 14 / 115 | 8 / 96 | 8 / 107 |

## Ingest

The load is 4,000 Zipf tenants with gzip requests of 250 events, on AMD EPYC VMs with Go 1.26, three queue copies, fsync and the `s3` profile. CPU is in seconds per million events, over
every server process, with compaction forced through all tiers. Every run has a new seed, and checks that each event is stored exactly once.

**The cost is up to 8% above that of release 0.1.0, and about a fifth of VictoriaLogs'. The targets of 0.7 times and a seventh are not met.**

### Separate machines

    zorvane bench --url GATEWAYS --cpu-node ROLE=URL... --driver-count 2 --driver-index N --start-at UNIX_SECONDS \
        --rate 500000 --dashboards 67 --freshness-probes 5 --duration 70s --query-timeout 30s

1 million events/s on 38 cores with TLS, in three alternating runs. **This was an earlier build,** which had a `--linger` of 15 ms and more metastore traffic.

| CPU | earlier build | 0.1.0 |
|---|---|---|
| total | **6.15, 6.11, 6.02** | 5.82, 5.78, 5.89 |
| gateway, median | 2.25 | 2.11 |
| compactor | 1.09 | 0.98 |
| queue | 0.82 | 1.01 |
| writer | 0.67 | 0.67 |
| object store | 0.52 | 0.53 |
| metastore, catalog, deduplicator | 0.47 | 0.28 |
| query worker | 0.29 | 0.23 |
| ingest p99, ms | 35-39 | 38-48 |
| freshness p99, s | 3.0-3.2 | 3.8-4.1 |
| total with 78 lightly loaded gateways, queue nodes and writers, one run | 8.85 | 8.43 |

### One machine

    zorvane dev --data-dir DIR
    zorvane bench --data-dir DIR --rate 800000 --dashboards 100 --duration 20s

Three alternating runs on an otherwise idle VM with 32 cores. The host withheld CPU in the first pair, most of all from 0.1.0. Roles are medians.

| CPU | this version | 0.1.0 |
|---|---|---|
| total | **5.74, 5.00, 5.35** | 7.27, 4.87, 4.94 |
| gateway | 2.18 | 2.25 |
| compactor | 1.01 | 0.93 |
| writer | 0.69 | 0.59 |
| queue | 0.55 | 0.56 |
| metastore, catalog, deduplicator | 0.43 | 0.26 |
| query worker | 0.24 | 0.16 |
| object store | 0.20 | 0.20 |

With `--peer-url URL`, VictoriaLogs v1.52.5 then got the same ingest load on that VM, with one copy, forced merges and no queries. The last two loads ran for 15 s without dashboards or freshness probes.

| load | CPU | VictoriaLogs | ratio | target |
|---|---|---|---|---|
| The command above | 5.74, 5.00, 5.35 | 27.5, 27.9, 28.6 | 4.8, 5.6, 5.4 | 7 |
| `--rate 300000 --shape kubernetes` | 10.9, 9.9, 10.3 | 33.5, 30.0, 33.3 | 3.1, 3.0, 3.2 | 4 |
| `--rate 100000 --request-events 10` | 25.3, 22.8, 23.1 | 85.9, 81.9, 80.6 | 3.4, 3.6, 3.5 | 3 |

Those two had an ingest p99 of 37-39 ms. At lower rates the ratios are smaller, because the queue and the metadata roles use about 0.4 cores at any load. An earlier build took about 235 with requests of one event.

### 40,000 tenants

One run each on a development cluster of 21 processes. The first two rows had 32 idle cores, and the last one 4 shared cores.

| measure | result | target |
|---|---|---|
| Creating each with a key, 1,024 at once: `zorvane bench --tenants 40000` | 42 s | 30 s |
| Anonymous memory 45 s later, over the empty cluster's 0.4 GiB | 1.4 GiB, and 0.35 GiB of mapped files | 1 GiB |
| Each sends 10 events a minute | 0.7 cores, 3.2 GiB, ingest p99 27 ms | |

A tenant's first key waits up to about 0.4 s for the metastore's change log, so create many tenants concurrently.

### Protocols and event IDs

| case | measured |
|---|---|
| A gateway's µs per event at 400,000 logs/s, on a shared Xeon | NDJSON 3.4-3.6, OTLP/HTTP 3.6, OTLP/gRPC 3.6-3.9 |
| The worst 32 MiB bodies: `go test ./internal/ingest/protocol/json -run '^$' -bench Pathological` | 0.3-1.6 s, at most 475 MiB allocated |
| An ID on each event: `go test ./test/e2e -run '^$' -bench EventIDs -benchtime 40000x` | 2.6-5.3 µs more per event; 380,000-904,000 events/s on 32 shared cores. Lookups slow as the window fills |
| The default [content key](../docs/formats/input.md#content-keys) of an OTLP span: `go test ./test/e2e -run '^$' -bench SpanKeys -benchtime 10000x` | 5.2-5.4 µs per span with it and 3.2-3.5 without, on 4 shared cores |

### Tuning

| setting | effect |
|---|---|
| Timer slack | Saves context switches. With cgo a binary cannot set it: build with `CGO_ENABLED=0`, or use systemd's `TimerSlackNSec=1ms` |
| `GOMAXPROCS` | It is a maximum, read at the start. Except in compactors and query workers, a node uses as few as one or two processors while its load is low, which saves a fifth of a gateway's CPU. All return 50-140 ms after the load rises |
| `--linger` | 15 ms takes 5 ms off ingest p99, for 13% more queue CPU |
| `--compress-packs` | Fresh files take 26 B/event, not 44, for 0.3 more CPU |
| CPU affinity | A gateway on 4 cores takes 13% less CPU, and a queue node on one 27% less |

[journal/coalescing.md](coalescing.md), [journal/processors.md](processors.md) and [journal/ingest-kernels.md](ingest-kernels.md) have the roofline and each change's gain.

## Queries

Figures are from a development cluster with the `s3` profile on AMD EPYC (family 26) VMs, with Go 1.26.

| target | met |
|---|---|
| Incident queries: warm CPU and wall time at most 0.5 of the better peer's | after compaction: CPU in every run, wall time in all but one. Not before compaction |
| No query slower than the better peer | no: VictoriaLogs has less wall time in up to 7 of 20 after compaction, among the lookups and queries for one source or host |
| The nine reference queries: CPU at most 0.25 | after compaction |
| At most 0.8 of DuckDB's bytes; 18.5 per reference event | no |
| Cold lookup of a new UUID in a billion events under 1 s | yes |
| Dashboard panel p99 under 300 ms | once loaded, in two runs of three, but not while a zone is lost; see [the main job](#the-main-job) |
| Listing 30 days of the largest tenant under 50 ms | on average |

### Beside DuckDB and VictoriaLogs

    ZORVANE_COMPACTION_INTERVAL=1h zorvane dev --data-dir DIR
    PEERS="--query-duckdb-directory DIR2 --query-peer-url URL --query-peer-pid PID"
    zorvane bench --data-dir DIR --seed SEED --queries incident --shape kubernetes --query-events 8000000 --query-runs 8 $PEERS    # or loki, journald
    zorvane bench --data-dir DIR --seed SEED --queries reference $PEERS

*Kubernetes* is container logs of 1.2 KB from 600 pods. *Loki* is 400 streams with four labels, and was not used for tuning. Each has 8 million events and twenty
incident queries. *Reference* has 10 million events and nine queries.

DuckDB 1.5.1 reads its own zstd Parquet, in order of arrival. VictoriaLogs v1.52.5 is fully merged, and has `-retentionPeriod=10y` and a stream for each source.
All systems ran in turn on the same 8 cores of a busy 32-core VM.

Every run of a query has a new literal, and the result cache is off. Every answer equalled both peers'; whole events are compared by time, and the p99 by value only with DuckDB.
*Cold* reads everything from the object store, at about 25 ms a request. *Warm* follows a scan of every column, and the decompressed text fits in the workers' block caches.
The peers always read a warm page cache.

Times are geometric means over the queries. CPU covers all server processes, idle ones included. A ratio is to the better peer on each query. Each of two runs has its own ratio, and the counts are of the worse one.

| corpus | system and state | CPU ms | wall ms | CPU ratio | wall ratio | queries above 1: CPU / wall | B/event |
|---|---|---|---|---|---|---|---|
| Kubernetes | uncompacted, cold | 851 | 305 | 7.0, 7.1 | 9.1, 11 | 17 / 18 | |
| | uncompacted, warm | 79 | 22 | 0.61, 0.70 | 0.61, 0.88 | 9 / 11 | |
| | compacted, cold | 356 | 225 | 2.8, 3.1 | 6.7, 7.9 | 15 / 17 | |
| | compacted, warm | 38 | 14 | 0.30, 0.34 | 0.40, 0.53 | 4 / 7 | 32.8 |
| | DuckDB | 1,661 | 278 | | | | 37.4 |
| | VictoriaLogs | 121 | 31 | | | | 36.4 |
| Loki | uncompacted, cold | 605 | 252 | 8.4, 10 | 11, 15 | 19 / 19 | |
| | uncompacted, warm | 48 | 14 | 0.63, 0.87 | 0.62, 0.83 | 8 / 9 | |
| | compacted, cold | 206 | 184 | 2.8, 3.7 | 8.0, 11 | 18 / 19 | |
| | compacted, warm | 20 | 8.0 | 0.31, 0.30 | 0.43, 0.40 | 5 / 5 | 25.1 |
| | DuckDB | 783 | 122 | | | | 22.9 |
| | VictoriaLogs | 72 | 21 | | | | 25.2 |
| Reference | uncompacted, cold | 532 | 218 | 2.9, 2.5 | 5.0, 5.2 | 6 / 9 | |
| | uncompacted, warm | 74 | 22 | 0.42, 0.33 | 0.61, 0.44 | 2 / 3 | |
| | compacted, cold | 277 | 197 | 1.5, 1.3 | 4.5, 4.7 | 3 / 9 | |
| | compacted, warm | 43 | 18 | 0.23, 0.20 | 0.46, 0.38 | 1 / 1 | 21.6 |
| | DuckDB | 543 | 82 | | | | |
| | VictoriaLogs | 317 | 71 | | | | 29.1 |

The current build was measured on 4 million of Loki's logs with a new seed, in one run on 4 cores of a busy VM. Every answer equalled both peers'.

| system and state | CPU ms | wall ms | CPU ratio | wall ratio | queries above 1: CPU / wall | B/event |
|---|---|---|---|---|---|---|
| uncompacted, cold | 260 | 201 | 6.6 | 10 | 15 / 19 | |
| uncompacted, warm | 25 | 13 | 0.63 | 0.65 | 8 / 8 | |
| compacted, cold | 120 | 161 | 3.1 | 8.2 | 15 / 17 | |
| compacted, warm | 13 | 7.9 | 0.34 | 0.40 | 5 / 4 | 25.0 |
| DuckDB | 364 | 108 | | | | 22.8 |
| VictoriaLogs | 43 | 22 | | | | 25.2 |

A cold query waits for at least two reads in sequence, the footers and the data, which take about 110 ms. A statement that reads nothing takes 3-5 ms, which is VictoriaLogs' whole time for a small source. Uncompacted files are not ordered by source.
[journal/incident-queries.md](incident-queries.md#the-comparison-by-query) has each query, and the profile and roofline of each miss.

### A billion events

    go run ./test/scale load-logs --tenant query-kubernetes-1000000000-SEED --seed SEED    # with the cluster's flags, while the catalogs are stopped
    zorvane bench --data-dir DIR --seed SEED --queries incident --shape kubernetes --query-events 1000000000 \
        --no-query-warmup --query-runs 16 --query-filter "UUID|newest 200|host's"

The Kubernetes events are 33 GB in 72 files, made without the API. Their token filters exceed the default caches, so each new UUID reads from every file.
CPU ms / wall ms of an earlier build on an idle 32-core VM, as the median of three runs:

| query | cold | with caches |
|---|---|---|
| UUID by token, whole events | 580 / 244 | 356 / 203 |
| UUID by `LIKE` | 1,216 / 305 | 991 / 236 |
| absent UUID | 616 / 226 | 255 / 136 |
| source's newest 200 | 42 / 113 | 9.9 / 5.6 |
| host's lines by source | 12,932 / 1,962 | 957 / 134 |

### Refreshes

    ZORVANE_TOKEN_INDEX=false zorvane dev --data-dir DIR --gateways 1 --object-stores 1
    zorvane bench --data-dir DIR --tenants 20 --dashboards 20 --rate 20000 --windows mixed --late-fraction 0.002 \
        --history-events 10000000 --duration 80s --report-interval 10s --no-compact

Windows of 15 minutes to 7 days with unaligned starts, over 590 million events in linked files, with [slices](../internal/query/coordinator/README.md#refreshes). The cluster and the driver shared 4 CPUs, and the driver checked every answer.

| measure | three runs |
|---|---|
| First load: the last 10 s interval with a panel over 1 s | 10-20 or 20-30 s |
| Worker CPU until 10 s after that interval | 57-64 s |
| Failed panels | 0 |
| Rows scanned per new row, once loaded | 1.0 |

The last row omits background scans, and up to 10 s of matching rows that a slice keeps for the window's start. A table above about 10,000 rows a second keeps none, so each refresh scans the row groups at its start.
In runs 2 and 3 of [the main job](#the-main-job), large tenants scanned 17 and 9 rows per new row.

Single runs with `--tenants 140 --dashboards 140 --rate 40000`, over 1.4 billion events in 57,000 files:

| measure | result |
|---|---|
| First load: panels that failed or took over 1 s | 12% after 30 s, none after 100 s |
| Worker CPU per refresh of 8 panels, with the idle cost | 15-19 ms |
| Panel p99 on new workers: the first 5 s / the next 5 s | 0.59 / 0.32 s |

[journal/shared-scans.md](shared-scans.md) and [journal/time-slices.md](time-slices.md) have the rooflines and each change's gain.

### Large scans, groupings and joins

Four workers of 6 cores on an idle 32-core VM, with one object store and no caches, in three runs. The logs are 119 GB of links to four files, and every span is distinct.
[journal/partitioned-merges.md](partitioned-merges.md#results) has the commands, and a second size.

| query | rows | seconds | million rows per CPU-second |
|---|---|---|---|
| Average of one column by another | 5.9 billion | 10.0-11.8 | 55-58 |
| Substring | 5.9 billion | 15.7-17.7 | 20-21 |
| Top list of a million users | 5.9 billion | 9.5-10.5 | 37-38 |
| `GROUP BY trace_id` | 302 million | 3.5-4.9 | 4.5-5.6 |
| Spans joined to their parents | 101 million on each side | 10.8-11.8 | 1.2-1.3 |

A scan makes one read for each 130,000 rows, so the store's 5,500 reads a second bound the first three at 8 s. At full size that is 32 s, divided by the number of the
bucket's partitions or of `object-store` nodes. The join of 302 million rows on each side exceeds the default `query_memory_bytes`, and is [refused](../internal/query/coordinator/README.md#large-groupings-and-joins).

### Dashboards and the catalog

    zorvane bench --data-dir DIR --dashboards 2000 --duration 25s --no-compact
    go test ./internal/metadata/catalog/... -run '^$' -bench ThreeMillion -benchtime 20x -v

Both were measured on 0.1.0. At 1,600 panels/s beside 100,000 events/s from 4,000 tenants, three runs had a p50 of 4.5-4.6 ms and a p99 of 67-70 ms, and no panel failed.
They omit the reads of newly compacted files.

Listing 289,850 of 3 million files takes 41-46 ms on average and at most 72 ms, in two runs on 8 cores. The index takes 1.2 GiB.

### Operators

    zorvane bench --data-dir DIR --queries operators --no-query-cold --no-query-uncompacted --query-duckdb-directory DIR2

The suite has a query for each operator and family of functions. [journal/query-operators.md](query-operators.md) has its last full run, and
[journal/investigation.md](investigation.md#times-through-real-clients) the times of searches, traces and joins through real clients.
