# Slices of event time

## Problem

Results were [cached per file](dashboard-caches.md), in memory. A sliding start, a compaction and a new worker each made a panel scan its history again.
At full size, 48% of the panels failed when a zone was lost. On 12 cores with windows of up to 7 days, 12% still missed 1 s after 470 s. Eight times the cache recovered
after 280 s, and a prototype with 10-minute slices in a shared directory after 10-20 s. Caches by time bucket elsewhere skip the last minutes or miss late events. A refresh here must equal a scan of its snapshot.

## Result

    zorvane dev --object-stores 1 --object-faults s3
    zorvane bench --windows mixed --tenants 20 --dashboards 20 --rate 5000 --history-events 3000000 --late-fraction 0.002 \
        --duration 80s --replace-workers-at 60s --no-compact --report-interval 10s [--align-ranges]

The cluster and the driver shared 4 CPUs of a busy machine. The history is 146 million events in hard links, whose files are smaller and more numerous than real ones.
The old design's cache holds all of this load, which is its best case. The builds alternated: three runs each with aligned starts, and **one** each without. The driver checked every answer.

| | aligned, old | aligned, slices | unaligned, old | unaligned, slices |
|---|---|---|---|---|
| Panel p99 at 30-50 s | 96-120 ms | 86-125 ms | 273-284 ms | 96-114 ms |
| Worker CPU per refresh of 8 panels at 30-40 s, with the idle cost | 45-50 ms | 25-30 ms | 110 ms | 45 ms |
| Rows scanned per new row at 30-50 s | 0.9-1.9 | 0.8-1.2 | 306-321 | 136-143 |
| p99 in the 10 s after all workers are killed | 3.5-11.3 s | 0.19-0.36 s | 15.8 s | 0.52 s |
| Panels missed in those 10 s | 28-53% | 15% | 44% | 15% |
| p99 in the next 10 s | 1.4-9.7 s | 0.12-0.13 s | 6.6 s | 0.22 s |
| Worker CPU in the first 30 s | 32-37 s | **48-62 s** | 31 s | **50 s** |
| Results in memory | 130-140 MB | 28-29 MB | 153 MB | 26 MB |
| Resident memory of three workers at 55 s | 5.9-6.6 GB | 2.2-5.0 GB | 6.5 GB | 4.8 GB |

The 15% failed at once, and are three refreshes, which fits the time in which no worker ran. Rows per new row fall below 1 because new rows are estimated from the rate, and they omit background scans.
The new build also returns idle memory to the system, which is a separate change and explains the lower resident sizes in part. At 40-50 s, two aligned runs took 65 and 80 ms a refresh. In the profile of one, that release was half of the CPU.

**Missed:** a quarter of the old CPU per refresh, and with aligned starts also half of it. In one profile of each build, computation under a CPU slot fell from 17 to 4.5 ms a refresh. The rest of the 25 ms is
8 calls, their listings, 4 reads, the collector and the idle process. That fixed cost is the roofline now, and only a call for a whole dashboard would lower it. Nothing ran at full size.

## Decisions

**A slice names no file.** It is a fact: these times, at this snapshot, give this partial result. Each span has its own snapshot, so a long fill, a zoom, a background scan and a
checkpoint all publish facts without coordination, and the next refresh adds the missing commits to each.

**One scan fills many cells.** The prototype ran a query per slice. Here the executor keeps a table per cell, and splits a row group only if it crosses an edge.
A hidden `GROUP BY` key would be faster for small cells, but it cannot split the counts behind warnings, nor serve lists of events.

**The epoch lives in the catalogs' memory.** A key per table in the metastore would add thousands of operations to one swap of retention. Two stateless checks were rejected on paper. The table's row count
cannot say where rows left, and the largest tenant expires a file every few seconds. A hash of the files under each slice changes with every compaction, and one late event puts a file under hours of slices.
So a catalog classifies each update by its row counts, which also covers changes that do not exist yet. A starting catalog copies the histories of another, or a rolling restart would refill every dashboard.
Expiry is reported by revision, not by time: one event with a wrong clock would make an expired file overlap every window.

**Commits are listed for 3 minutes, without pins.** A pin also delays garbage collection, and since packs are shared, pinned tenants would keep nearly all of them in memory anyway. After a longer pause,
compacted files mix old and new rows. Only the leaves in which such a file has a *match* are computed again, since its time range can span hours.

**A window belongs to one range.** With one state per plan, a 7-day panel would widen the cells of a 15-minute one. A zoom copies its sibling's slices, which share their bytes.

**Rollups are a staircase, not a tree.** Runs of 1, 2, 4, ... leaves follow the start, and the last run takes the new leaves. A refresh merges about five partial results, and a late event is appended to one leaf and one rollup.

**Searches for the newest rows keep one leaf.** Cells would forbid the early stop. Their rows carry their times, so the leaf can be trimmed.

**A single first query is an ordinary scan,** so that a single query costs what it did. The price is the second scan in the table. A first query that is still running when the start moves is restarted and waits for the fill.
The first queries of a dashboard later became [its fill](shared-scans.md).

## What was wrong at first

| first version | evidence | change |
|---|---|---|
| As many leaves as fit in 1 MiB, up to 1,500 | With twice the history above: 70 MB of slices and 44 MB of checkpoints for 20 dashboards. In a fill's profile, encoding the cells of small files alone was 9% | About 100 leaves, unless the start is aligned to narrower ones. With aligned starts: 38 and 30 MB |
| Uncompressed checkpoints | zstd at its fastest took 30.7 MB to 10.5 | Compressed |
| Fills used the block cache, and the range cache counted toward the heap's growth | 9.7 GB resident after a fill, with 1.1 GB of blocks | Both excluded: 5.5 GB, in the same run as the fewer leaves |
| An unaligned start cut every later row group whose range a late event extends | By reading. The guess of hours was wrong: a merge moves events that are over 10 minutes late to row groups of their own, so the first test passed without the change. With less lateness, a test scans 1,303 rows in place of 1,000 | A worker keeps a bitmap of each cut row group's 17 s periods. The benchmark's history has no late events, so the gain was not timed |

## Tests

A seeded test compares 14 kinds of panel with uncached scans through late and future events, compaction, expiry, hidden and returned files, restores, forgotten commits, replaced workers and corrupt checkpoints.
It passed 200 further seeds on the first version. Of seven faults that were planted in the invalidation and the listings, its 12 seeds found six. The seventh, a compaction between the listings of two gaps, now has its own test.

## Kept rows

This design and its [shares](#kept-rows-under-memory-pressure) were later replaced by [rows on disk](kept-rows.md).

An unaligned start scanned 53 to 143 rows per new row. A merge sorts a row group by source and template, so the rows of 10 s are in every block of every column.

| option | outcome |
|---|---|
| Narrower cells, or time bounds for each block | No gain: any cut needs the whole row group |
| A worker's cache of the decoded rows near the start | By calculation 100 bytes a row, since it precedes the filter: 4 GB for two minutes of 300,000 events/s. It keeps the cost of each file |
| Subtracting the rows that leave | Impossible for extremes and sketches |
| **Cells that keep their matching rows** | Built. Only the fields that the plan aggregates. 1.0 rows per new row |

Kept rows are a kind of piece that any merge aggregates, so rollups, late events and invalidation did not change. A refresh raises a bound in the first leaf, and aggregates up to 10 s of rows.
The 1.0 omits those, and the background scans that keep the next 6 minutes. Tables above about 10,000 rows a second keep none, since 30 s would exceed the budget, and their row groups span only seconds.

At first only a division kept rows, and checkpoints omitted them. With 140 dashboards, new workers then scanned 660 million rows, all at once, and 55% of the panels missed 1 s, with a p99 of 9.7 s.
With the rows in the checkpoint and kept from the fill on, they scanned 104 million, and the p99 was 0.59 s in the first 5 s and 0.32 s in the next. Each is one run.

## Large leaves

At a quarter of the full size, 4,000 panels took 5.9 GB. By calculation, a distinct count has 16 KiB for each group in each of 100 to 200 leaves. Leaves are now compressed once, a window with large ones
has as few as 16, and tenants get wider ones when the store is half full. The old rule aimed at the whole capacity, so it ended in evictions. With 140 small dashboards and their kept rows, 312 MB became 213.
The price is more levels of division before an unaligned start. Large tenants were not measured again here.

## Epochs after a restart of all catalogs

| option | outcome |
|---|---|
| One key with the last swap that changed events | At full size a file expires every few seconds, so it would invalidate nearly always |
| A record in each such swap | Exact after any outage, but a new stored format that every author of a swap must get right |
| Saving the histories periodically | The swaps after the last save are unknown |
| **Replaying the metastore's history** | Built. No new format, and the same classification as the live index |

A catalog that inherits nothing scans the entries a second time, at the oldest retained revision, and applies the changes since. That covers 2 to 3 minutes. After a longer outage, dashboards fill again.

## Where a warm panel's time goes

The mean of 221-310 ms in the [main job](where-the-time-goes.md) was that of a period in which fills still ran: its p99 was 5.6-9.2 s, and a timeout counts 30 s. The 7-day panels read the row groups at their start, in each link.
Now the median is 35-60 ms and the p99 105-130 ms for every window. A refresh reads 4 to 10 new files at once, and one read of the `s3` profile has a median of 25 ms and a p99 of 100 ms.

With 140 dashboards and unaligned starts, a refresh takes 15-19 ms of worker CPU, with the idle cost. In its profile, scheduling and system calls are 30%, the final merge and rendering 13%, scans 10%, reads 9% and checkpoints 6%.
Shared scans did not lower that fixed cost. With aligned starts and 100 tenants of about 50 events a second, whose refreshes mostly read nothing, release 0.2.0 took 19-25 ms, the first slices 10 ms and this design 11-12 ms, in one run each.

## Panels that are too large

A panel with millions of groups over 13 million rows ran beside two small ones and 20 dashboards, on 4 CPUs. The first load took 2.2-2.7 s for all three, since they shared its scan. After that it was an ordinary scan
of 1.5-1.8 s, and the other two took 30-180 ms. The other dashboards' p99 stayed at 100-235 ms.

## What remains

- A checkpoint is rewritten whole, with its kept rows. Most leaves of a long window are unchanged.
- Slices of over 1/32 of the cache are dropped, since one coordinator holds and merges them.
- A search for whole events, or an aggregate that reads every field, keeps no rows.
- An outage of all catalogs that exceeds the metastore's history refills every dashboard.

## Waiting refreshes without a quorum

Queries of one window take its lock in turn. Without a metastore quorum, each strict one held it for 3.5 s before it failed, and a query with `allow_stale` waited behind them all. Of 400 equal queries on real processes,
253 had no answer after 2 minutes. In simulated time, 50 delayed the stale query by 175 s.

An update that cannot establish the snapshot now fails the strict queries that already waited when it started, since each would have seen the same. Failing those that arrived later too would refuse them without their 3.5 s.
So the lock is free after two updates. A burst of 400 then ended within 9.5 s, in one run.

## Kept rows under memory pressure

In 28 minutes at [a quarter of the full size](quarter-size.md), refreshes scanned 11 million rows a second at first and 185 million at the end, for 1 million new ones. The 7-day panels reached 2,929 rows per new row.
The guess was that divisions came late. But from 200 s on, 40 to 80 of them ended each second, and under 2% were cancelled.

The slices of every worker stayed at three quarters of their capacity, 805 MB, or above. From there on, a window's budget for kept rows was the rest of those 805 MB after all slices, divided by all tenants and by all windows of its own.
With less than 30 s of rows it keeps none, and each refresh scans the row groups at its start. That calculation counted windows that stay for 12 hours and have no use for kept rows:

- Copies on fallback coordinators, which loaded about 12 checkpoints a second. New workers began with 310-430 MB. For a minute they loaded 1 or 2 a second, and the 7-day panels fell to 5 rows per new row.
- One window for each single query, such as a freshness probe.
- Idle windows, which were evicted only after all kept rows. So closed dashboards alone would fill a store in time.

The metrics do not separate these three, and their shares are unknown. The extra scans probably caused more fallbacks in turn.

| option | outcome |
|---|---|
| An equal share at all times | By calculation, large tenants lose their kept rows in a store with free memory |
| Evicting fallback copies before kept rows | Rejected on paper: after the loss of a zone, those are the windows in use |
| **Only sliding windows of own tenants count. Under pressure, idle windows and those older than another worker's checkpoint are dropped** | Built. The next query would have loaded that checkpoint anyway. A dashboard that returns after 330 s may fill again |

    ZORVANE_CACHE_MIB=80 ZORVANE_BLOCK_CACHE_MIB=64 ZORVANE_TOKEN_INDEX=false zorvane dev --gateways 1 --writers 1
    zorvane bench --tenants 30 --dashboards 30 --rate 9000 --windows mixed --late-fraction 0.002 --history-events 3000000 \
        --duration 480s --freshness-probes 5 --report-interval 30s --no-compact --seed 1

Every 4 s, one of the three workers was paused for 0.8 s, to cause fallbacks. Both builds ran side by side on 8 CPUs of a busy machine, **once**. The driver checked every answer.
The first column had a cache of 400 MiB, of whose share the slices used under a third, and 2 probes a second. It stayed level for 11 minutes.

| rows scanned per new row, at 60-240 s and 360-480 s | before, without pressure | before | after |
|---|---|---|---|
| All panels | 2.0, 2.0 | 72, 84 | 47, 31 |
| Small tenants | 2.0, 2.0 | 56, 78 | 32, 5.4 |
| Large tenants | 2.0, 2.1 | 94, 93 | **68, 66** |
| 7 days | 1.3, 2.3 | 659, 436 | 333, 2.2 |

With divisions and the first load, the workers scanned 1.84 billion rows before and 1.33 billion after, in about 450 s.

**What remains.** A tenant whose rows of 30 s exceed its share, or 1/64 of the capacity, still scans its start at each refresh. Large tenants were 40% of the large run's rows at its end.
Just below the threshold, the first window to ask still gets 6 minutes, so the store stays there. The change was not measured at the large size.
