# Shared scans and the queue of fills

## Problem

With [slices](time-slices.md), the [first load](where-the-time-goes.md) of 144 dashboards took at least 109 s on 32 cores. At a quarter of the full size (500 dashboards, 73 billion events,
6 workers of 5 cores) it collapsed: 35,000 to 60,000 goroutines on each worker, the collector at 38% of the CPU, and no end after 21 minutes.

A profile on 4 CPUs put only 41% of the workers' time in row groups. Most of the rest was requests to the object store, which took another 0.34 cores for each worker core.
Each panel read each row group by itself, and the first query and the fill both read the window.

## Result

    ZORVANE_TOKEN_INDEX=false scripts/run-main-job.sh ./zorvane --disturbances 0s --duration 60s

This is 144 dashboards over 10.3 billion events, on one AMD EPYC VM of 32 cores that the driver shared. The builds alternated, three runs each, and also differ by other work of the same hour.
The host withheld over 290 CPU-s in the first run of *before* and in the last two of *after*.

| | before (`58870321`) | after (`fe8dc0da`) |
|---|---|---|
| Panels that failed or took over 1 s, %: 10-20 s | 75, 36, 29 | 13, 12, 12 |
| 30-40 s | 23, 15, 18 | 2.2, 2.8, 2.0 |
| 50-60 s | 8.4, 4.9, 6.2 | 0, 0, 0 |
| Panel p99 at 50-60 s, ms | 21,371 or the timeout | 183, 176, 156 |
| 7-day panels in the last 10 s, p99, ms | the timeout | 217, 109, **599** |
| Failed panels, of 6,912 | 819, 396, 471 | 38, 51, 40 |
| Rows scanned per new row at 50-60 s | 49, 52, 52 | **7.1, 7.9, 12.4** |

The last dashboard loads in 40-50 s, against a limit of about 21 s. The rows above 1 are probably the unaligned starts of the largest tenants, which keep no rows and have up to 100 links at one time.

The gain of each change:

    zorvane dev --gateways 1 --object-stores 1
    zorvane bench --tenants 20 --dashboards 20 --rate 20000 --windows mixed --late-fraction 0.002 --history-events 10000000 \
        --duration 80s --report-interval 10s --no-compact

The cluster and the driver shared 4 CPUs, and the history is 590 million events in links. Each column adds to the one before it, and is **one run**.
The last is three, and has the token index off, whose jobs competed for the CPUs in the others. The driver checked every answer.

| | before | shared scans, and no first scan | kept rows | the queue, compressed leaves, rows kept by the fill |
|---|---|---|---|---|
| The last 10 s with a panel over 1 s | 60-70 s | 20-30 s | 20-30 s | 10-30 s |
| Worker CPU until then and in the next 10 s | 157 s | 72 s | 67 s | 57-64 s |
| Failed panels | 33 | 0 | 0 | 0 |
| Rows scanned per new row, warm | 110 | 53-84 | 1.0 | 1.0 |

With `--tenants 140 --dashboards 140 --rate 40000` (1.4 billion events in 57,000 files) the three workers had at most 4,000 goroutines. Of the panels, 12% missed 1 s after 30 s, and none after 100 s.

**The roofline.** A dashboard has 3.7 aggregations for each event. At 57 million rows per CPU-second, which is our cheapest, that is 65 ns an event. The last column takes about 100 ns, and the run with
smaller files about 160. The earlier limit of 6 s for one shared pass was wrong: it assumed that eight panels compute as little as one. They share reads and `_time`, but few other columns.
What remains above the roofline is requests (16% of the profile), allocation (11%), and splitting the row groups of slow tenants into cells.

**The plateau at 17-18 of 32 cores** needs no limit in the workers to explain it. The object stores took 0.38 cores for each, and ingest, compactors and the driver the rest. On 4 CPUs the workers
stayed at 2.3 cores in the same way. The `s3` profile also allows each store 5,500 reads a second. Neither was isolated on 32 cores.

## Decisions

**A shared scan is one plan with members.** Tasks, retries, memory limits and fair queues see one query, so none of them changed. Only the step that filters a row group knows the members.
Two designs were rejected on paper. Sharing reads in the worker's cache needs panels to be at one row group at one time, and each asks for other ranges. An API for whole dashboards would not help Grafana.

**Jobs meet in the coordinator, without a fixed delay.** An update registers before it lists files, and a batch starts when no update of the table is between two steps. A lone query waits for nothing.
Files are grouped by the jobs that have them, so no job sees a file outside its listing, and a 15-minute panel does not wait for the old files of a 7-day one.

**The members of a scan get one duration.** The size of a step follows the duration of the last. With their own clocks, panels would choose different steps and never share again.

**After a failure each member scans alone.** The cause may be one plan's expression or memory, and this needs no attribution.

**A first query is a fill only beside another.** Steps and cells would slow every single query, and a million groups need the workers' merge, which a fill lacks. Two new aggregations of one range within 250 ms
are a dashboard. The first has then started a scan, and restarts. If that scan is small it continues, since a test showed that the restart read its only file twice.

**Fills wait in their own queue.** The permits of scans expire after 5 s, and a tenant needs none beyond its fourth, so they bounded nothing here. Steps are ordered by the virtual time at which they would finish.
The shortest remaining fill first would finish more dashboards sooner, but two tenants with a stream of small fills could starve a third.

## What was wrong

| | evidence | change |
|---|---|---|
| A worker that was out of memory turned the window's slices off for 10 minutes, so each refresh scanned everything | By reading, after the collapse | The error is returned, and the slices stay |
| A refresh of over 8 million new rows was a fill, as every refresh of the largest tenant would be | By reading | Gaps of up to 90 s are a refresh |
| A step's scan of new commits queued behind its own large scan | A scan of 250 rows waited 12-20 s | It runs as a refresh |
| With saturated CPUs, gateways sent a tenant to a second coordinator, which repeated the fill for a minute after its last client | Two workers logged the same steps | Only the tenant's first worker continues without clients |
| Deleting a checkpoint asked every store | 360 deletions a second for 22 writes | Only its locations |

## Fallback coordinators

The second run at a quarter of the full size did not collapse: 20,000 goroutines in all, and 87% of the panels answered after 150 s. But 4 fills a second failed, and the workers read 25 checkpoints a second.
The query rate of one worker moved between 21 and 121 a second, which suggests that gateways kept leaving busy workers whose probes were late. That would explain the rest, by reading the code:

- Up to three workers held each tenant's slices, and ran its fills.
- They read and deleted each other's checkpoints. A newer copy replaced a window whose fill was running. That fill failed, and its query scanned the whole window without slices.

Now a checkpoint never replaces a window that is being updated. A fallback coordinator writes none, its slices are evicted first, and its steps count 64 times in the queue.
Refusing cold queries there would fail them for as long as a gateway cannot reach a live first worker. **These changes were not measured at that size.**

## What remains

- In a shared scan, the token filters of a file prune only if every member has a filter.
- Gateways still leave a busy coordinator, and the fallback then holds a copy of the slices. [Later changes](first-load.md) keep it from filling, and let a late panel join the others.
- Under overload a large fill gets its first step, and so its first partial result, only after the smaller ones.

## The main job through its failures

    scripts/run-main-job.sh ./zorvane --duration 70s --disturbances 20s

The builds alternated on one AMD EPYC VM of 32 cores, three runs each, with the token index on. The host withheld 0.1-0.2% of the CPU. Each build ran its own driver, and they also differ by
all other work between the two commits, so no row is the gain of shared scans alone. Every run stored each event exactly once, and no answer was wrong.

| | before (`0831e480`) | after (`9fd9b0d0`) |
|---|---|---|
| Gates passed, of 41 | 38, 36, 39 | 37, 40, 40 |
| First load, s until no further panel is over 1 s: half of the dashboards | 20, 17, 17 | 5, 6, 8 |
| 90% | 46, 53, 43 | 18, 19, 19 |
| All | at least 112, 111, 111 | 53, 53, 53 |
| All, on new workers | 12, 31, 14 | 0, 0, 0 |
| Failed panels, of 24,192 | 685, 779, 612 | 219, 218, 208 |
| Calm period: panel p99, s | 11.9, 30.0, 15.1 | within the gate |
| Calm period: mean panel latency / CPU, ms | 342-603 / 11-13 | 65-68 / 1.8-1.9 |
| Zone lost: panel p99, s | within the gate | **24.8, 10.4, 10.5** |
| Last 50 s: panel p99 of the worst window of up to a day, ms | 502, 300, 272 | 396, 166, 179 |
| Last 50 s: panel p99 of 7 days, ms | 856, 703, 624 | **11,151**, 125, 131 |
| Last 50 s: rows scanned per new row, small tenants | 134, 133, 83 | 1.1, 1.0, 1.0 |
| The same, large tenants | 60, 59, 46 | **90**, 17, 9 |
| Worker cores in the last 10 s | 3.1, 3.5, 4.3 | 1.0, 1.1, 1.5 |
| CPU seconds per million events: all roles | 60.0, 62.5, 58.9 | 44.7, 36.5, 37.3 |
| Query workers | 35.9, 38.4, 34.8 | 26.8, 19.9, 20.3 |
| Object stores | 13.4, 14.1, 13.5 | 7.7, 5.8, 6.0 |
| Compactors | 4.0, 3.1, 3.8 | 3.7, 4.3, 4.6 |
| Gateways | 3.4, 3.4, 3.4 | 3.2, 3.2, 3.1 |
| Slowest of three uncached scans, s | 3.6, 8.9, 2.6 | 1.5, 1.6, 1.6 |
| Slowest of 8 ID searches, s | 1.84, 4.41, 0.45 | 0.38, 0.50, 0.41 |
| Ingest p50 / p99, ms | 20.1-20.3 / 40.0-41.5 | 21.2-21.7 / 39.1-40.4 |

The earlier build's scans and searches ran beside its unfinished first load, which explains an unknown part of those two rows.

**The loss of a zone regressed.** The earlier build passed its gates in every run, and the later one missed the panel p99 in every run. In the first, 5 panels also failed, and after the zone's return 5 more failed and the p99 was 5.3 s.
Its workers used 9-19 cores from 140 to 180 s, which suggests repeated fills. The first guess was the rules for [fallback coordinators](#fallback-coordinators).

The cause was the saving of a listing. A worker read the checkpoint that its directory named, which is up to 20 s old. If that one had been replaced, one store answered that it was missing, and the read waited
for the paused one until the timeout of 10 s. No time was left for the newest checkpoint, so the tenant was filled again. A test in simulated time shows exactly 10 s. Workers now list the tenant's checkpoints
first again, which costs one request to each endpoint for each checkpoint that they load. One run on another machine of 32 cores then passed all 41 gates, with a p99 of 489 ms without the zone, and a first load of 46 s.
