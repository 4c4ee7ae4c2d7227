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

The same method, for `87bce16` against `023dec5`:

| measure | before | after |
|---|---|---|
| Server CPU, s per million events | 7.85, 6.89, 6.60 | 6.43, 6.90, 6.72 |
| Of that, the metastore | 0.38, 0.36, 0.35 | 0.33, 0.37, 0.35 |
| Ingest p99, ms | 35.6, 34.6, 33.5 | 33.8, 34.3, 33.3 |
| Freshness p99, s | 2.54, 2.51, 2.49 | 2.50, 2.69, 2.70 |
| Panel p99, ms | 154, 109, 121 | 104, 124, 118 |
| Nine warm queries, geometric mean of CPU, ms | 21.3, 28.3, 15.1 | 16.4, 19.0, 17.8 |

The ranges overlap for each measure. And for `87bce16` against `8327895`:

| measure | before | after |
|---|---|---|
| Server CPU, s per million events | 7.52, 7.30, 6.94 | 7.25, 6.40, 6.09 |
| Of that, the metastore | 0.37, 0.40, 0.37 | 0.39, 0.33, 0.31 |
| Ingest p99, ms | 37.6, 34.0, 33.8 | 34.8, 33.6, 33.0 |
| Freshness p99, s | 2.58, 2.68, 2.69 | 2.68, 2.71, 2.48 |
| Panel p99, ms | 127, 119, 138 | 102, 117, 118 |
| Nine warm queries, geometric mean of CPU, ms | 21.0, 18.1, 17.0 | 16.7, 15.2, 14.1 |

No median is worse. Both builds got faster from run to run, and the later one always ran second, so this shows no gain. The workload does not show the
extra lookup for each batch of claims in a cluster that has been restored.

For `992c3ca` against `29e1d65`. During the first run of `992c3ca` the host withheld 179 s of CPU, against under 0.5 s in the others.

| measure | before | after |
|---|---|---|
| Server CPU, s per million events | 9.74, 6.12, 6.48 | 6.00, 6.25, 6.53 |
| Of that, the metastore | 0.50, 0.31, 0.34 | 0.31, 0.33, 0.34 |
| Ingest p99, ms | 249, 33.0, 33.6 | 32.9, 32.6, 33.6 |
| Freshness p99, s | 2.72, 2.47, 2.74 | 2.51, 2.53, 2.34 |
| Panel p99, ms | 205, 141, 124 | 107, 134, 117 |
| Nine warm queries, geometric mean of CPU, ms | 18.9, 15.6, 16.2 | 19.0, 18.9, 14.9 |
| Wall time of the three commands, s | 68.5, 53.9, 55.4 | 72.0, 76.1, 71.1 |

The median CPU of the warm queries is 17% higher, but the ranges overlap. The wall time is about 17 s longer. We attribute that to the first keys of the 4,000 tenants, which now
wait for the change log: on another machine, creating them took 36 and 41 s against 21 s. Later commits were not measured.

## The fixes for cluster version 3

`4c553fa` against `e380f6a4`, in four alternating runs on 32 idle AMD EPYC cores. Every run stored each event exactly once.

    zorvane bench --data-dir DIR --rate 800000 --dashboards 100 --duration 20s

| measure | before | after |
|---|---|---|
| Server CPU, s per million events | 7.01, 6.08, 5.95, 5.96 | 6.22, 6.40, 6.16, 6.52 |
| Of that, the gateways | 3.09, 2.97, 2.93, 2.90 | 3.01, 3.07, 2.97, 3.17 |
| Of that, the metastore | 0.275, 0.251, 0.247, 0.254 | 0.273, 0.287, 0.279, 0.303 |
| Of that, the deduplicators | 0.034, 0.030, 0.030, 0.028 | 0.036, 0.036, 0.036, 0.038 |
| Ingest p99, ms | 37.6, 35.5, 35.9, 35.7 | 35.2, 36.1, 35.2, 35.9 |
| Panel p99, ms | 150, 107, 96, 115 | 106, 93, 106, 99 |
| Stored bytes per event | 29.1, 29.2, 29.2, 29.2 | 29.3 in each run |

**Ingest costs about 5% more CPU:** the medians are 6.02 and 6.31. The ranges overlap only because the first run on a new machine is slow, and that one always has the earlier build.
The difference is spread over all roles, and we did not bisect it. The metastore's 12% fits its checksums and the clock's write every 2 s.

Two earlier series, which also ran the nine warm queries:

| after | CPU before | CPU after | query CPU before, ms | query CPU after, ms |
|---|---|---|---|---|
| `272af85`, before the fixes of what independent tests found | 7.63, 6.31, 6.21 | 6.84, 6.23, 6.45 | 24.9, 19.2, 17.3 | 19.7, 18.5, 18.0 |
| `f4badff4`, after the package splits | 10.1, 8.61, 5.91 | 10.8, 6.24, 6.29 | 29.2, 30.6, 16.1 | 33.8, 11.5, 19.1 |

From the first we concluded that the fixes cost nothing, which was wrong. In the second, the host withheld 440 to 1,290 s of CPU from each of the first three runs, and the new build's first one fell
7 s behind. The workload does not show the costs of span keys, of single-event requests' stored IDs, or of statements on text that spells numbers. The entries of those designs have them.

## The keys of tenants' documents

`4bce7522` against the same commit without the three calls that create, load and use the [keys](erasure.md#documents-in-the-metastore). Three alternating runs of `zorvane dev`, with its default
`--object-faults s3` and its data on tmpfs, on three cores of a busy shared machine. A script created 4,000 tenants over 16 connections, waited, and then saved two dashboards for each of 100 tenants, one at a time.

| measure | without keys | with keys |
|---|---|---|
| Time to create the tenants, s | 17.4, 17.1, 15.0 | 23.9, 18.9, 21.7 |
| Median time of one creation, ms | 67, 65, 60 | 87, 68, 79 |
| Further time until every key is in the bucket, s | | 1.3, 1.8, 2.1 |
| CPU of all nodes in the 30 s from the first creation, s | 42.4, 42.7, 36.9 | 63.7, 52.3, 57.3 |
| New objects for the tenants, and for the dashboards | 0, 0 | 4,000, 0 |
| Median time of a tenant's first dashboard, ms | 11.0, 9.4, 10.5 | 23.2, 19.6, 13.0 |
| Of its second, ms | 3.5, 2.4, 3.3 | 3.6, 6.2, 2.7 |
| Idle anonymous memory of a catalog, MiB | 63, 64, 49 | 89, 84, 88 |
| Of a metastore member | 76, 79, 58 | 80, 80, 81 |
| Of a gateway | 94, 31, 30 | 143, 94, 139 |
| Idle CPU of the two catalogs, cores | 0.031, 0.035, 0.027 | 0.045, 0.042, 0.041 |
| Of all nodes | 0.26, 0.26, 0.21 | 0.23, 0.25, 0.21 |

**A tenant costs one object of 96 bytes, about 3.7 ms of CPU once, and about 6 KiB in each catalog.** The creation does not wait for its key. It was a quarter slower here, where the uploads
competed with it for three cores. The first dashboard takes about 9 ms more, for the gateway's call to a catalog.

Memory was read 45 s after the first creation, without a forced garbage collection, so it is an upper bound. No gateway had a key at that time. We attribute their difference to garbage from the creations, which ended
later in the runs with keys, but did not confirm that.

## After 0.3.0

`03c4b5ae` against `a7970bb3`, on the same kind of VM, with `--rate 800000 --dashboards 100 --duration 20s`, and `--query-runs 3 --query-duration 200ms`:

| measure | before | after |
|---|---|---|
| Server CPU, s per million events | 6.47, 6.24, 5.72 | 6.84, 6.11, 5.12 |
| Of that, the gateways | 2.57, 2.42, 2.36 | 2.73, 2.48, 2.10 |
| Ingest p99, ms | 45.6, 46.6, 45.3 | 64.8, 41.8, 39.3 |
| Freshness p99, s | 3.06, 2.78, 2.84 | 3.02, 2.83, 2.53 |
| Panel p99, ms | 137, 122, 128 | 140, 140, 99 |
| Warm queries, geometric mean of CPU, ms | 32.8, 22.9, 17.7 | 21.0, 26.2, 18.1 |
| CPU time that the host withheld, s | 78, 56, 26 | 141, 41, 0 |

The ranges overlap for each measure, and follow the withheld time, so a cost of 10% would not show. The workload has no rules, deletions or late retries, where most of these fixes run.
