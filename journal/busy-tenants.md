# Small queries beside their tenant's fills, and the moves of coordinators

## Problem

In [the fourth run](quarter-size.md#the-fourth-run) at a quarter of the size, the largest tenants' freshness probes took 50-120 s, an ID search timed out beside a scan of its tenant, one alert rule was 280 s late, and three dashboards never loaded.
Even when calm, the workers listed the bucket 170-370 times a second and read 8-15 checkpoints a second.

[measure_fills.py](experiments/measure_fills.py) runs the driver on a cluster whose stores share a limited link, or whose workers are paused now and then.

## The queues of a small query

Each row was found by reading the code, and each change has a test in simulated time that fails without it.

| queue | what a small query waited for | change |
|---|---|---|
| The read window, and the tenant's 192 read slots | Up to 192 reads of the tenant's fill, in order of arrival, at one tenant's share of the link. Each round of reads did so again | [Rank order, and slots for short queries](read-window.md) |
| The tenant's slots for files and row groups | A fill holds them while it waits for its turn among all tenants, so the query got one for each that the fill finished. Ten reads of 20 ms beside a fill with reads of 800 ms took 2.2 s | Fills have their own. The query then waits only for the reads in flight: 0.64 s |
| The short queries' read slots | Every step of a fill is a new query, and so began as a short one, with all of those slots | A fill's reads are never short |
| The rank within the tenant | The due time counted all rows of the listed files. A query of one second or of one ID lists the largest files, so once it had used 10 ms it was behind every scan of fewer rows | It counts the rows in the time range, and none for an identifier |
| `query_concurrency` | Probes of 100 s, of which the largest tenant gets 1.8 a second, need 180 of its 32 slots. Its alert then gets 429, which is `no_data` | Alerts go first, and have one more slot |
| The queue of fills | A tenant's steps started in order of arrival, and none beyond its sixth | One account for each factor of 32 in size |
| `query_read_bytes_per_second` | The debt of the tenant's scans, before and after each task. The default of 16 GiB/s is never reached in the main job | Small queries have a second bucket, of half the rate |
| CPU slots, a window's lock, shared scans, the index | Nothing. Slots go by rank, refreshes and fills are in different batches, and the index is read like any file | |

The row on `query_concurrency` is **an inference** for the late alert: only the largest tenant gets that many probes, and only one rule was late. That run recorded no reason for it.

A third class of queries with its own share of the CPU was rejected on paper. A tenant could then take two shares, and 10 ms of CPU at the front of its tenant's queue take under a second beside the 72 tenants that can have a step.

**Beyond the read window, these changes gain nothing that a small load can measure.** With the new window, this is the freshness of probes during the first 30 s of 40 first loads, on 32 idle cores with `GOMAXPROCS=6` for the servers:

    measure_fills.py ./zorvane ./zorvane 1000 30 --start-at $(date +%s) --tenants 40 --dashboards 40 --rate 40000 --windows mixed --late-fraction 0.02 \
        --history-events 5000000 --query-timeout 100s --duration 30s --report-interval 10s --no-compact --freshness-probes 20 --check-digests

| | before the rows on slots, rank and read debt (`43bff966`) | after (`f96611bc`) |
|---|---|---|
| Freshness p99, s | 2.9 | 3.1, 2.7, 2.6 |
| The slowest, s | 3.9 | 3.2, 3.1, 2.8 |

Two of the three earlier runs met the time limit of 90 s, which the other four missed by 2-5 s. Without load the p99 is about 2.3 s. On 7 shared CPUs, through the main job's faults on that link,
the slowest of 12 ID searches took 5.7 s on `6fd2862d` and 2.4 s on `ddb09931`, in one run each. No load on one machine reproduced the probes of 50-120 s: outside the loss of quorum, the worst period's p99 was 12 s before and 7 s after.

## First loads

The guess was that steps are lost or repeated. **It was mostly wrong.** With a log of each step, on a link of 1,000 Mbit/s and through every fault of the main job, fills scanned 1.35 billion rows for about 1.33 billion stored, in one run.
So the last dashboards are last because they are the largest, and end when the reads allow. The largest has 16 of the 74 billion rows. The log and the code showed two repetitions:

- After a checkpoint or a failure, the first panel to resume took its step alone, and the others repeated it. At a quarter of the size, one step can be a day of 1.4 billion rows. A new group now waits for the panels that are listing their files.
- After any failure of a shared scan, each panel scanned alone. After an outage they now try once more together.

A fixed wait of 20 ms for a new group failed a test, since the query holds its slot meanwhile. Panels that resume seconds apart, as after the loss of quorum, still repeat one step: the same run had three such steps, of 36 million rows.

A higher limit of running steps was not built. In the first run at a quarter of the size after these changes, one worker's host withheld half of its CPU, and every step had a sixth of its tasks there.
The queue of fills was almost empty after 360 s, while the other workers were still 29-49% idle.

## Moves of coordinators

The 8-15 reads of checkpoints were about one for each that was written, and each listed 24 stores, which explains the listings. So nearly every tenant had a query on its fallback coordinator each minute.

The first guess was the repetition of a call after 125 ms. That moves only the few tenants whose queries arrive in a pause. The larger cause was the rule for lossy links: three probes of over 75 ms in 10 s moved *all* tenants of a worker,
and one more in each 10 s kept them away. A busy worker is probed 20 times a second, so that is 0.5% of its probes.

- A worker is degraded at 6 slow probes of its last 64. With 10 of 128, two lossy workers were not both found within 10 s.
- A fallback returns any query if the first worker answers its own probe before that is overdue. A frozen worker costs a refresh 200 ms before its reads, as before, since the fallback's tasks waited for the same probe.
- A checkpoint that the directory names is tested at its two locations, in place of a listing of all. Reading it untested was rejected: a read of a missing object asks every store.
- Copies are dropped at their owner's next checkpoint, also without memory pressure.

This is 500 dashboards of 15 minutes at 200,000 events/s for 50 s, with six gateways, workers and stores on 32 idle cores. Each worker was paused for 80-200 ms about every 3 s. The builds alternated, and every answer was checked.

    PAUSE_INTERVAL=3 DEV_FLAGS="--zones 3 --gateways 6 --query-workers 6 --object-stores 6 --writers 3" measure_fills.py ./zorvane ./zorvane 0 50 \
        --tenants 500 --dashboards 500 --rate 200000 --duration 50s --report-interval 10s --no-compact --check-digests

| | before (`72ec98f6`) | after (`b60034ee`) |
|---|---|---|
| Checkpoints read | 396, 832, 455 | **0, 1, 4** |
| Listings | 2,602, 5,188, 2,982 | **279, 202, 234** |
| Queries that a fallback returned | 0 | 226, 228, 186 |
| Rows scanned, millions | 16, 21, 21 | 12, 11, 11 |
| Slices at the end, MB | 24, 30, 26 | 18, 17, 18 |
| Panel p99, ms | 216, 229, 225 | 177, 186, 181 |

The later build also has faster scans, which can explain a part of the last row. The four changes were not measured apart.

### A worker that stays slow

The worker whose host withheld half of its CPU was degraded for every router, and rightly: its refreshes took about 350 ms at the median, against under 100 elsewhere. But its tenants' fallbacks kept no rows and wrote no checkpoint.

| option | outcome |
|---|---|
| A coordinator moves only for silence | Its tenants would have that worker's latency. Not built |
| The fallback takes over the fills too | Gateways judge a worker apart, so two coordinators would fill while they disagree. Not built |
| A mark in the worker's registration | One decision for all gateways, but a new stored field, and a worker cannot see its own lossy link. Not built |
| **Fills stay, and the fallback maintains what it refreshes** | Built. Both write checkpoints, and read the other's |

One of four workers was paused for about half of the time, with 60 dashboards on 7 shared CPUs, and all were killed after 210 s. In the next 10 s, the p99 of the answered panels fell from 9.1 s to 0.47 s,
and the rows per new row from 27 to 3. That is one run each, and 13-18% of the panels of those 10 s missed in both, as they include the time without workers.

A panel that is still filling costs a listing and a redirect at each refresh there.

### After the loss of a coordinator

The next one scans the events since the checkpoint while a client waits, which for the largest tenant was up to 40 million rows. A tenant now gets a checkpoint once its refreshes have read four times the size of its slices, so uploads are at most a quarter of those reads.
A checkpoint is read in parallel parts of 2 MiB. Only tests show these two.

When all workers were killed at a quarter of the size, four reads on the slowest worker met their timeout of 10 s while they waited behind those of other tenants, and those tenants were filled again. A read now has a minute.

## What remains

That first run at a quarter of the size was on `ddb09931`, without the changes for a worker that stays slow. Its hosts withheld 23% of the workers' CPU. Listings fell to 13-41 a second in the first nine minutes, and reads of checkpoints to 2-9.
**It still missed:** the last dashboard loaded after 1,584 s, the slowest ID search took 6.5 s, and without a zone the panel p99 was 30 s and freshness 120 s.

- The largest fills took steps of over a minute at that worker's pace, and were still running when all workers were killed. A step is at least all files that end at one time, and the loss of a coordinator loses it.
- Without the zone, the slowest worker coordinated 60 queries a second in place of 6, and had most of the timeouts. Why gateways chose it is not traced.
- Gateways and fallbacks disagree about workers near the limit of slow probes, so about 2-6% of the queries were redirected.
- Without metastore quorum, a strict query is tried on a second coordinator, which loads the tenant's checkpoint for it.
- A query that is no alert still waits for a slot behind `query_concurrency` long ones.
