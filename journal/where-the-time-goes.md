# Where the time of the main job goes

Dashboards now recover from a first load and from new workers; before, they never did. The first load is what remains: it takes about seven times the
limit or more, and **no run passed every gate**.

[A later run on many machines](quarter-size.md#where-the-time-goes-in-the-sixth) has the table for a quarter of the full size.

## Method

    SERVER_BINARY=BUILD scripts/run-main-job.sh ./zorvane --duration 70s --disturbances 20s

This is not the full size. It is one AMD EPYC VM of 32 cores, shared with the driver, at 300,000 events/s (a fiftieth of the full rate) with 144 dashboards (a fourteenth).
The history is 10.8-11.1 billion events in hard links, which the object stores read from the page cache. Zones are paused by signals, and the network is loopback.

The load lasts 210 s: 70 s from empty caches, then 20 s each of calm, three failures, new workers, a lost zone, its return, no quorum, and its return.
*Before* is `3f927ee`, without [slices](time-slices.md) or the [token index](token-index.md). *After* is `f4dd016c`, whose driver ran both.
The builds alternated, with a new seed for each run. Cells list runs 1, 2 and 3. **In run 1 the host withheld CPU** (see steal), so compare runs 2 and 3.

## Results

| | limit | before | after |
|---|---|---|---|
| Gates passed, of 41 | | 23, 24, 24 | 30, 38, 38 |
| Violations of exactly-once storage or of a checked count | | 0 | 0 |
| First load, s: half of the dashboards | | 50, 10, 12 | 23, 12, 18 |
| 90% | | 111, 75, 68 | 66, 44, 48 |
| the last (a lower bound) | 16 | 114, 112, 112 | 112, 109, 109 |
| New workers, s: half | | 24, 10, 12 | 0, 0, 0 |
| 90% | | 38, 38, 38 | 0, 0, 0 |
| the last (a lower bound) | | 42, 46, 46 | 45, 19, 22 |
| Panels that failed or took over 1 s in the last 10 s, % | | 18, 7, 8 | 0, 0, 0 |
| Worker cores in the last 10 s | | 15.7, 19.0, 18.1 | 4.8, 3.0, 3.3 |
| Panel p50, ms | | 372, 114, 117 | 113, 89, 92 |
| Panel p99, whole run | | the 30 s timeout | the 30 s timeout |
| Failed panels, of about 24,000 | | 5,150, 1,343, 1,557 | 1,270, 561, 639 |
| Panel p99 in the last 50 s, ms: 15 minutes | | 823, 365, 373 | 206, 169, 138 |
| 1 hour | | timeout, 24,813, 24,327 | 241, 223, 256 |
| 6 hours | | timeout | 318, 218, 241 |
| 24 hours | | timeout | 502, 294, 300 |
| 7 days | | timeout | 19,565, 636, 675 |
| Ingest p50, ms | | 29, 21, 21 | 25, 20, 20 |
| Ingest p99, ms | | 76, 38, 38 | 60, 40, 40 |
| Freshness p50, s | | 1.9, 1.5, 1.7 | 1.7, 1.7, 1.5 |
| Freshness p99, s, with the 20 s without quorum | | 25.6, 20.6, 21.7 | 20.6, 20.6, 21.5 |
| Scan of 460 million rows, s: two columns | 0.25 | 136, 9.6, 14.5 | 10.4, 1.9, 1.7 |
| a substring | 0.7 | 11.6, 82, 74 | 28, 2.4, 2.9 |
| a million groups | 0.4 | 5.1, 38, 45 | 17, 1.3, 2.3 |
| Slowest of 8 ID searches, s | | 24, 11.6, 9.8 | 7.1, 1.7, 1.9 |
| CPU-s per million events: all roles | | 78, 99, 96 | 70, 63, 63 |
| query workers | | 51, 69, 66 | 43, 38, 39 |
| object stores | | 15, 21, 21 | 16, 15, 14 |
| gateways, queue and writers | 1.1 with the next row | 8.2, 6.5, 6.7 | 5.9, 5.2, 5.1 |
| compactors | | 0.9, 0.8, 0.8 | **3.5, 3.5, 3.3** |
| Machine, %: computing (user) | | 48, 71, 71 | 55, 52, 52 |
| system, with loopback sends | | 16, 16, 16 | 15, 14, 14 |
| disk (iowait) | | 1.4, 0.2, 0.2 | 0.9, 0.3, 0.2 |
| waiting (idle) | | 17, 13, 13 | 22, 35, 35 |
| steal | | **17**, 0, 0.1 | **7**, 0, 0 |

A dashboard has finished when its last panel that failed or took over 1 s has ended. Only panels that were scheduled in the first 89 s, or in the period of new workers, count.
So values near 112 and 46 s mean that the dashboard had not recovered. That period starts when the workers are ready: in the 10 s of the kill, 18-26% of the panels missed (before: 53-88%).
The machine's shares are from `/proc/stat` over all 210 s, not only up to the 90%.

The gates that *after* missed:

| run | gates |
|---|---|
| 1 | Panel p99 (5.3-30 s) and failed panels (5-49) in each period from calm to the zone's return. The slowest ID search, 7.1 s |
| 2 | Calm: panel p99 5.6 s, and 4 failed panels. Three failures: 1 failed panel |
| 3 | Calm: panel p99 9.2 s, and 5 failed panels. New workers: panel p99 6.0 s |

## The limits

They are calculated, for 32 cores that do nothing else.

- **First load.** An earlier count for 144 dashboards with these windows at this rate was 29 billion row scans. Our cheapest aggregation reads 57 million rows per CPU-second,
  which gives 510 CPU-s, or 16 s. If a dashboard's panels shared one pass, the 10 billion events would take 6 s. The workers used about 1,400 CPU-s in the first 80 s of runs 2 and 3.
- **Scans.** The rows, over the engine's [rates when alone](earlier-figures.md#large-scans-groupings-and-joins) of 57, 20 and 37 million per CPU-second. These limits thus assume today's kernels.
- **Ingest.** The sum of the best measured decompression (0.25), JSON scan (0.21), record encoding (0.19), system calls (0.05) and final zstd (0.31), and an estimate for copies (0.1), on a 2.1 GHz Xeon.

## What requests waited for

These are means of *after*, in runs 2 and 3. The earlier build does not report them.

- An ingest request spends 16.6 ms in the append to the queue, 0.8 ms in decoding, and under 0.1 ms in reading the body, admission and quota.
- A panel of the calm period takes 221-310 ms. It reports 10-12 ms of CPU, and no time queued or throttled. The rest is not attributed. A timeout adds 30 s to the mean and reports no parts.

## Why the last ones were last

- **Measured:** from 50 to 80 s the p99 falls by 10 s in every 10 s (26.3, 16.0 and 5.6 s in run 2). So successive refreshes ended at the same moment, and waited for one event.
- **Measured:** meanwhile the workers used a constant 17-18 cores, and at the end the 7-day panels are still the slowest.
- **Inferred:** that event is the end of a fill, and the last dashboards have more work: the longest windows of the largest tenants. The report does not name them.
- **Measured:** with 7% steal, the first load had not ended when the workers were killed, and the p99 stayed over 1 s until 160 s.
- **Inferred:** the slow panels after new workers belong to fills that had no checkpoint yet.

## What stands in the way

[Shared scans](shared-scans.md) and [kept rows](time-slices.md#kept-rows) later addressed the first three.

1. **The work of the first load.** The workers are busy, so they need less to do. The first query and the fill each scan the window, and every panel scans by itself.
   With 70 s of warm-up, the first load reaches into the judged periods. The script's default of 2 minutes was not measured here.
2. **The workers' plateau at 17-18 of 32 cores.** The object stores take another 0.38 cores for each of theirs, on the same machine. Whether compute slots or reads set the plateau was not measured.
3. **Warm 7-day panels** have a p99 of 0.64-0.68 s, against a target of 0.3 s.
4. **Compactors cost four times as much.** The probable cause is that they index the linked history during the run, but no profile confirms it.
5. **The full size is not measured** on this build: neither a real network, nor real disk reads, nor slow machines.
