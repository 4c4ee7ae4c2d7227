# The main job at a quarter of the size

## Question

On [one machine](where-the-time-goes.md), all but the first load of dashboards passed. There the network is loopback, every process has the same
processor, objects come from one page cache, and a lost zone is a set of paused processes.
**Do fan-out over many workers and stores, hosts of unequal speed, a real network and a partitioned zone break what passed there?**
A smaller cluster cannot answer it: with fewer than two gateways, queue nodes and query workers in a zone, a zone's loss is the loss of one node.
A quarter of the full load then gives each machine the load that it has at full size.

## The first run

Build `7fcf00e1`, on the machines of [docs/scale.md](../docs/scale.md), with 12 minutes of warm-up and a merge of the minute tier every 10 minutes.
**It missed all 41 gates.** The hosts withheld 14% of the servers' time, and 31-47% from one gateway, one queue node and one writers' machine throughout.

| minute | period | ingest p50; p99, ms | panels over 1 s, % | failed, % |
|---|---|---|---|---|
| 1 | first load | 42; 20,000 | 100 | 95 |
| 6 | | 38; 650 | 61 | 37 |
| 13 | calm | 40; 450 | 21 | 19 |
| 16 | three failures | 45; 77,000 | 14 | 11 |
| 17 | new workers | 3,200; 116,000 | 89 | 29 |
| 19 | zone lost | 6,600; 95,000 | 27 | 11 |
| 22 | zone back | 38; 3,100 | 14 | 8 |
| 25 | quorum back | 7,100; 121,000 | 19 | 6 |

Every ID search failed, and every scan took over 100 s, since the workers never became free.

| find | evidence | change |
|---|---|---|
| **The first load collapses.** 4,000 panels each started a scan and a fill | Six workers held up to 370,000 goroutines and 5.7 GB of stacks. Their heaps were at the limit, and collection took 38% of their CPU. They scanned 8-75 million rows a second on 19 cores, and no fill ended in the first 6 minutes. New workers repeated it, with 270,000 goroutines | [Admission of fills, and shared scans](shared-scans.md) |
| **A slow writer keeps its partitions.** The controller moved only partitions without any commit for 10 s | On the starved machine, writers committed 80,000 of 150,000 events a second, every 3.5 s. The backlog's age passed 2 minutes while the other machines were 20% idle. 13 of the 14 late partitions at the end were there | A partition moves when its records have waited 10 s and its backlog does not shrink. Compactors get a lower CPU weight |
| That backlog then stops ingest | The queue relocated 90-120 MB/s of lagging records, and three nodes reached the 10 GB of `--overflow-backlog-mib`. The largest tenants got 40,000 refusals a second, and goodput fell to 75% | None: the limit worked as designed, and these disks are small |
| A slow gateway refuses while others idle | The gateway with 47% steal had 10% idle time and a wait of 150 ms for admission. Another was 66% idle | The driver chose gateways at random. It can now prefer the one with fewer requests, as a load balancer does |
| Checkpoints were deleted and listed on every store | 360 deletions and 105 listings a second, for 22 writes | They go only to their locations |

The driver had three faults of its own:

- Its clock was 60-210 ms ahead of the workers', so windows that start at `now()` minus an interval held a few more events than it expected.
- It kept only 20 violations, and those filled the list. Of 5.8 billion acknowledged events, each driver confirmed the digests of 998 or 999 tenants. The others were probably the two
  largest, some of whose requests it had given up, and **their check by request is lost.** A query afterwards found each of the 6.1 million stored requests of those two whole and once, but could not show that none was missing.
- Retries of the largest tenant took all its 20,000 slots, so the p99 of small tenants, 33 s, is probably its own queue.

Panels also lacked events that were over 30 s old, once stale answers were no longer allowed after the quorum's return. The slow writers explain that, but the driver did not record the lag that those replies reported. It does now.

## The second question

Do those changes remove the collapse on hosts of unequal speed, and which gates hold once nothing collapses? One machine has neither the unequal hosts nor the 4,000 panels.

## The second run

Build `7e71bbdb`, with the same command and sizes on new machines. 17 of 41 gates passed, all 5.8 billion events were stored once, and nothing collapsed. Three things changed at once: the build,
the driver's choice of gateways and its limit on retries, and the hosts, which withheld 8% in place of 14%. **No writers' machine was starved this time, so only its unit test shows the moving of partitions.** One gateway had 42% steal in the first minutes, and refused nothing.

Each p99 is that of the worst 10 s of the worst driver, and bold misses a gate. Freshness is measured by queries, so it includes their delay.
The panels' p99 was their timeout of 30 s in every period, so the table has their share over 1 s, for each 30 s.

| period of 2 minutes | ingest p99, ms | refused attempts | freshness p99, s | panel p50, ms | panels over 1 s, % | failed, % |
|---|---|---|---|---|---|---|
| Calm, after 12 minutes | 111 | 0 | 26 | 170-200 | **5-6** | **3.4-3.8** |
| A spike of 750,000 events/s, a scan, and 27 of 75 writers killed or paused | 192 | 0 | 21 | 180-230 | **5-6** | **3.1-3.5** |
| All query workers killed | 102 | 0 | 17 | 150-430 | **41, then 3-5** | **13, then 2.5** |
| A zone cut off | **300.4** | 0 | **67** | 250-290 | **16-21** | **2.6-3.1** |
| Its return | 146 | 0 | 29 | 230-330 | **25, then 8** | **2.2** |
| No metastore quorum for the first minute | **6,215** | **83,000** | | 140-220 | **4-8** | **1.8-2.0** |
| After that | **312** | 0 | 19 | 220-240 | **6-10** | **1.6-1.9** |

The spike was accepted at the first try, with a p99 of 98 ms. All three scans of 5.8 billion rows, and all 48 ID searches in them, met their timeouts.
Four drivers' last check of their dashboards met one too.

### Where the time goes

| phase | half | 90% | the last | limit |
|---|---|---|---|---|
| First load: panels that answer within 1 s | 30-60 s | 270 s | not in 1,560 s | 160 s for all |
| New workers: dashboards with no further panel over 1 s | 8-11 s | 70-133 s | not in 120 s | |
| An ingest request, typical and slowest 1%, calm | 31 ms | | 63-95 ms | about 12 ms |
| A panel, typical and slowest 1%, calm | 190 ms | | the 30 s timeout | |

The limit of the first load is 74 billion events at [65 ns](shared-scans.md) on 30 cores. That of a request is half of the queue's linger of 20 ms, plus a round trip of 2 ms.
The second row counts any one slow panel, and 3-5% were slow throughout, so it overstates the recovery: the share was back at that level after 30 s.

| % of the calm period | computing | system, mostly sending | disk | idle | withheld by the host |
|---|---|---|---|---|---|
| gateways | 22 | 14 | 0 | 53 | 11 |
| queue | 11 | 26 | 2 | 53 | 7 |
| writers and compactors | 30 | 13 | 0 | 51 | 6 |
| query workers | 42 | 26 | 0 | 25 | 7 |
| object stores | 11 | 25 | 1 | 52 | 11 |

A request spends 24 ms in the append, 0.4 ms in decoding, and under 0.1 ms in the rest. Gateways, queue, writers and compactors take 4.9 CPU-s per million events, against a roofline of 1.1.

### Why the last were last, and what stands in the way

| miss | measured | inferred |
|---|---|---|
| The first load | The last are the longest windows: 43% of the 7-day panels still missed in the last quarter, and 5% of the 15-minute ones. The workers scanned 360 billion rows and read 1.9 TB, for 80 billion events. Per second of the third minute, 6.1 fills ended, 6.2 were cancelled and 3.7 failed | Work is repeated about four times. Gateways send a busy worker's tenants to a second coordinator, whose steps then break those of the first. `588f0e3d` addresses the second half, and came after this build |
| The workers' rate | Each read about 220 MB/s on 2.3 cores, with six workers and with four, on machines that were 25% idle. Most read windows were at 13-20 MB | The network of a worker, or its read window, bounds the fills before its CPU does. At 5.4 bytes a row, they need fewer bytes or more workers |
| Scans and ID searches | They ran beside the fills. The index had 17,700 of 293,000 files. Goroutines rose from 17,000 to 65,000 when the searches began | Without an index, a search probes every file, and one starts every 5 s. The run needs an indexed history to judge this gate |
| Freshness without a zone, 67 s | The backlog was at most 26 s old, and under 6 s after a minute | Most of it is the probes' own queries on busy workers |
| Refusals without quorum | All were `in_flight_limit_exceeded`, from 30 s into the outage on. One gateway had 42% steal and 11% idle time. The gateways' goroutines rose from 8,000 to 30,000 | [Not reproduced on one machine](#the-minute-without-quorum-on-one-machine) |
| An ingest p99 of 10 s in minute 9 | Only one driver saw it, and its host withheld 58% of its CPU | Not the cluster |

The full size should wait until the first load ends at this size.

## The minute without quorum, on one machine

A development cluster and its driver shared 3 CPUs, with their disks in memory. Two of three metastore members were paused for 60 s, and every node was profiled 10, 32 and 50 s later.
To reach its limits sooner, the queue had a cache of 16 MiB, which was full after about 15 s.

    zorvane bench --tenants 1000 --idle-tenants 9000 --dashboards 100 --rate 50000 --freshness-probes 10 --allow-stale --windows mixed \
        --least-requests --drop-retries --late-fraction 0.002 --resend-fraction 0.001 --duration 150s --report-interval 10s

| seconds into the outage | before | 10 | 32 | 50 |
|---|---|---|---|---|
| Goroutines of both gateways | 1,630 | 1,310 | 2,380 | 3,510 |
| Of a queue node; of a deduplicator | 175; 105 | 220; 125 | 225; 125 | 225; 120 |
| A gateway's CPU since the previous column, cores | | 0.25 | 0.28 | 0.28 |
| Ingest p99 in the next 10 s, ms | 375 | 196 | 85 | 255 |
| Panel p99 in the next 10 s, ms | 251 | 196 | 109 | **4,361** |
| The same after the change below | 127 | 158 | 95 | 55 |

**The refusals did not recur.** No request of ingest waits for the metastore, and writers do not read the queue again. Nothing in gateways, queue nodes or deduplicators changed at 30 s.

**What accumulates is the driver's freshness probes.** Each polls with a strict query until the outage ends, and holds six goroutines of a gateway. A strict query also held a slot of its tenant for the 3.5 s until it failed. From 40 s on, the largest
tenant's probes had all 32, and its `allow_stale` panels queued behind them. After a tenant's first such failure, its strict queries now wait for a snapshot without a slot. Failing them at once was rejected on paper: clients would poll
ten times as often. Each build had one run.

After the quorum's return, the probes, the writers' backlog and the metastore together need more than these CPUs. The ingest p99 was then 6 s before the change and 16 s after it, without a refusal. With the cluster on 2 CPUs and the driver
on the third, it was 14 s with refusals, and 3 s even before the outage. So these runs cannot judge the recovery.

The large run's figures rule out two earlier guesses:

- Its 600 probes explain about 3,600 of the 22,000 further goroutines. The others were probably the connections of waiting and refused ingest requests, and so an effect.
- One slow gateway cannot have refused 2,000 attempts a second. The driver sends to the less busy of two, so a gateway with a full queue gets 1/36 of the 15,000 requests a second.

So several gateways were probably at their limit, while the median stayed under 50 ms. That fits slow appends for a part of the requests. At 74 MB/s, a queue node uses up its spare log files, at most 2 GiB, within 29 s, and then writes to new disk blocks.
This is only a guess: on this machine, a synced write of 1.5 MiB took 2.4 ms to new files, and 2.3-2.6 ms to reused ones. The next run can decide it by `zorvane_gateway_ingest_stage_seconds_total` and `zorvane_queue_wal_sync_seconds`.

## The third question

Since the second run, a first load scans each row about once, the history comes with its token index, and a tenant's lookups are bounded. One machine shows each of those, but with a simulated link and a fiftieth of the panels.
It did not reproduce the refusals without quorum at all. **On the same machines, does the first load now end, which gates hold after it, and which stage of a request is slow without quorum?**
A smaller cluster has neither the queue's 74 MB/s per node nor six workers' links, and could not be compared with the second run.

## The third run

Build `c1f04b3d`, on new machines of the same sizes, with 14 minutes of warm-up. [Its table](#the-third-runs-periods) is below. **It passed 17 of 48 gates, and 12 of the 41 that the second run had, which passed 17.**
Four of the ingest misses were seen by one driver only. Freshness was worse than before. The load differed too: it had alert rules and an indexed history, and omitted the ungated `--searches 0.2`.

### Where the time goes

| phase | half | 90% | the last | limit |
|---|---|---|---|---|
| First load: panels that answer within 1 s | under 60 s | 120-240 s | not in 1,680 s | 600 s, for 11 bytes a row at 220 MB/s a worker |
| New workers: the same | under 30 s | under 60 s | | |
| An ingest request, typical and slowest 1%, calm, four of five drivers | 31 ms | | 77-98 ms | about 12 ms |
| A panel, typical and slowest 1%, calm | 150 ms | | 2-6 s | |

| % of the calm period | computing | system, mostly sending | disk | idle | withheld by the host |
|---|---|---|---|---|---|
| gateways | 26 | 15 | 0 | 55 | 5 |
| queue | 15 | 29 | 2 | 49 | 5 |
| writers and compactors | 37 | 15 | 0 | 38 | 10 |
| query workers | 36 | 24 | 0 | 37 | 3 |
| metastores and catalogs | 20 | 19 | 1 | 41 | 19 |
| object stores | 10 | 21 | 1 | 57 | 10 |

### What it showed

| miss | measured | inferred |
|---|---|---|
| The first load | No fill failed in the first 12 minutes, against 3.7 a second before. Failed panels fell to 1.0% after 11 minutes and stayed at 0.7%, against 3.5%. Those are about three dashboards | The repeated work is gone. The last fills then got too small a share of the reads, because of the next row |
| **Refreshes get dearer with time** | For a constant million new rows a second, successful panels scanned 11 million rows a second at 45 s, 25 at 250 s, 61 at 670 s, 114 at 900 s and 185 at the end. In the last quarter that was 42 rows per new row for windows of 15 minutes, and 2,900 for 7 days. The workers scanned 130-190 million a second in all | Runs of 80 s on one machine show 1.0, so they are too short to see it. [time-slices.md](time-slices.md) follows it up |
| The workers' rate | Each read 150-210 MB/s throughout. The tunnel took 0.9 cores of one worker, whose round trips were 16 ms in place of 2, and whose read window stayed at its minimum | The tunnel bounds the reads. A real network would hide much of the row above |
| Scans and ID searches | 34 of 48 searches succeeded, against none, with at most 390 reads | They get one tenant's share of a saturated link |
| Ingest without quorum | Appends and the queue's syncs kept their times, 25 and 1 ms. From 20 s on, one gateway at a time had 70-220 requests waiting for admission, and half as much CPU again, on a machine that was 40% idle. When the quorum returned, appends took four times as long on all gateways for under 10 s, and syncs 2-7 ms | The guess about the queue's spare files was wrong. The first part looks like stalls of a second or two in a gateway's decoding, and **is not traced:** no profile covers it. The second is the writers' catch-up, which competes with appends |
| Freshness | The backlog was at most 21 s old without the zone. After the quorum's return it reached 51 s, while one machine's writers committed half of all events. One or two metastore machines had 30-56% steal from minute 14 on | Moved partitions gather on one machine. The rest is the probes' own queries, on saturated workers |
| Ingest p99 of 2-6 s in minutes 8-9 and 25-27 | Only one driver saw it. Its host withheld 32% of its CPU in the first, and it had 5-9% idle time in the second | Not the cluster |

The full size was not run, since these misses remain.

### The third run's periods

Each p99 is that of the worst 10 s of the worst driver, and bold misses a gate.

| period of 2 minutes | ingest p99, ms | refused attempts | freshness p99, s | alert delay p99, s | panels over 1 s, % | failed panels, % |
|---|---|---|---|---|---|---|
| Calm | **314** (98) | 0 | 29.7 | 3 | **6** | **0.8** |
| A spike of 750,000 events/s, scans, and 27 of 75 writers killed or paused | 278 | 0 | **43** | 6 | **5** | **0.7** |
| All query workers killed | 99 | 0 | 14 | 10 | **40 for 30 s, then 1.5** | **9, then 0.7** |
| A zone cut off | **506** (212) | 0 | **61** | **33** | **11** | **0.7** |
| Its return | **882** (105) | 0 | **102** | 25 | **9** | **0.7** |
| No metastore quorum for the first minute | **5,758** | **30,000** | | | **7** | **0.7** |
| After that | **5,807** (197) | 0 | **90** | **150** | **13** | **0.6** |

A figure in parentheses is the worst of the other four drivers, where only one driver saw the miss. That driver's own machine was saturated in the last three periods.

The spike was accepted at the first try, with a p99 of 88 ms. All three scans of 5.8 billion rows timed out, and so did 14 of 48 ID searches. An ID search made at most 390 reads.
Eight panel answers lacked events that were over 30 s old, and reported that lag. Three drivers' last check of their dashboards timed out.

## The fourth run

Release 0.3.0, `03c4b5ae`, on new machines of the same sizes, with drivers of 8 cores. It is one run. **Each of 6.3 billion events was stored once, and 16 of 48 gates passed.** One driver's host withheld half of its CPU
from 1,080 s on, and without that driver 22 passed. The hosts withheld 1-8% of the servers' CPU in the calm period.

| phase | half | 90% | the last | limit |
|---|---|---|---|---|
| First load: panels that answer within 1 s | 30-60 s | 180-240 s | about three dashboards had not loaded at 1,680 s | 310 s: 74 billion events of 11 B at 2.6 GB/s |
| A panel, typical and slowest 1%, calm | 100-170 ms | | 0.9-3.3 s | about 25 and 100 ms, for one round of reads |
| A scan of 5.9 billion rows beside the dashboards | | | over 100 s, a timeout | |
| The same scan alone | | | 21 s | 2.3 s: 68 CPU-s on 30 cores. Its 5.4 GB need 2.1 s |

The query workers computed for 41% of the calm period, spent 24% in the system and were idle for 29%. So they mostly waited:

- The read window was at its minimum in 73% of the samples, with 270 to 514 reads behind it. A worker read 150-185 MB/s, while plain TCP from the same stores gave each 333-494 MB/s. **So the third run's inference that the tunnel bounds the reads was wrong.**
- Refreshes scanned 43 to 95 rows per new row, and every worker's slices were at their pressure threshold from 240 s on.
- The lone scan reported 5.4 GB and 68 CPU-s, while the workers read 12.9 GB and used 210 CPU-s. Of all reads, 10-16% were hedged, and the workers listed the bucket 170-370 times a second.
- Single freshness probes took 50-120 s, and one alert rule was 280 s late.

## The fifth question

The read window, the kept rows and the order of a tenant's queries have changed since, each measured on one machine or a few. Three earlier rounds passed on one machine and missed here.
**Do the gates on reads now hold with 4,000 panels, six links and 28 minutes, and what do the workers wait for next?** Memory pressure and the largest tenants' rates need this size.

## The fifth and sixth runs

Each is one run on new machines, with the same command. The driver has three more gates, and also judges ingest in the second before a period. Each run stored all 6.3 billion events once. [docs/scale.md](../docs/scale.md) has the sixth's periods.

| | `03c4b5ae` | fifth, `ddb09931` | sixth, `31e7c599` | gate |
|---|---|---|---|---|
| Gates passed | 16 of 48 | 21 of 51 | 16 of 51 | |
| CPU withheld from the workers when calm, % | 6 | 23 | 7 | |
| The lone scan, s | 21 | 10.3-11.6 | 7.2-7.9 | 10 |
| The workers' bytes meanwhile, over those that it needs | 2.4 | 1.5 | 1.65 | |
| Three scans beside the dashboards, s | timeouts | 30, 85, 109 | 13, 30, 42 | 60 |
| The slowest ID search, s | a timeout | 6.5 | 1.05 | 5 |
| The last dashboard's first load, s | over 1,680 | 1,584 | **1,060** | 900 |
| Rows per new row that panels report when calm | 43 | 12.7 | 7.0 | 10 |
| Panel p99 when calm, s | 0.9-3.3 | 2.6 | **1.3** | 1 |
| The worst freshness; delay of alerts, s | 120; 280 | 120; 121 | **120; 240** | 30 |
| Listings a second, in the first 14 minutes | 170-370 | 13-41 | 40 | |

The fifth run found three things:

- **One slow worker paced every fill.** Its host withheld half of its CPU, and the others were up to 45% idle. [Tasks now follow the backlog](scan-speed.md#one-slow-worker-held-up-all-fills).
- **Wrong counts** in five tenants' panels, from [a defect of the new kept rows](bugs/widened-leaves-lose-kept-rows.md) by their signature. The sixth run had none.
- [A crash of a worker](bugs/worker-crashes-as-a-task-ends.md).

### Where the time goes in the sixth

| phase | half | 90% | the last | limit |
|---|---|---|---|---|
| First load, s until a dashboard has no panel over 1 s, by driver | 28-115 | 544-633 | 1,060, until its first answer | 305: 72 billion events of 11 B at 2.6 GB/s |
| New workers: the same | 0 | 0-27 | 91 to over 120 | |
| A panel, typical and slowest 1%, calm | 120-190 ms | | 0.9-1.3 s in the worst 10 s | about 25 and 100 ms |
| The lone scan | | | 7.4 s | 2.0 s for its 5.2 GB. Its 43 CPU-s in slots need 1.4 s |

| % of the time | computing | system, mostly sending | disk | idle | withheld |
|---|---|---|---|---|---|
| Query workers, first load up to the 90% | 54 | 26 | 0 | 11 | 9 |
| Query workers, calm | 37 | 19 | 0 | 38 | 7 |
| Gateways, calm | 27 | 15 | 0 | 46 | 12 |
| Queue | 14 | 28 | 3 | 32 | 24 |
| Writers and compactors | 41 | 17 | 0 | 27 | 16 |
| Metastores, catalogs and deduplicators | 21 | 19 | 1 | 50 | 10 |
| Object stores | 7 | 17 | 3 | 60 | 13 |

### What stands in the way

**The workers no longer wait, so they need less to do.** In the first load they scanned 93-127 million rows a second and read 1.0-1.3 GB/s. Their processes took 18 of the 30 cores, and 6 more were busy, mostly with the tunnels. The last dashboards have the most rows.

| millions of rows a second, counted for each panel, for about 8 million new ones | commits | gaps | divisions | fills |
|---|---|---|---|---|
| First load | 6-12 | 2-6 | 35-66 | 144-315 |
| Calm | 9.5 | 2.3 | 43 | 185 |
| The last 6 minutes | 13-29 | 6-21 | **105-124** | 6-16 |

- **Divisions are the largest waste.** They are a fifth of the first load's rows, and after the workers' loss they kept the workers saturated to the end. In the fifth run they were 10-63 million. So the gate of 10 rows per new row is missed after 25 minutes, with 19.
  The cause is not traced. Fallback coordinators now divide too, and the files of kept rows had not stopped growing in the fifth run. Those are the first two things to check.
- **Freshness after the zone's return** reached 120 s, and panels reported lags of up to 165 s, so commits were late and not only queries. The hosts withheld 23% and 40% from two of the three writers' machines, which were 9-16% idle while the third was 45% idle. Placement ignores machines.
- **Ingest without the zone** had a p99 of 8.5 s with refusals for every driver, and 5.2 s in the fifth run. It is not traced. In the fifth run, the controller's machine was 8% idle while it replaced 195 partitions and moved the claims.
- On one machine, with 75 writers and 60,000 events/s, the same replacement took 1.3 s and missed no gate on ingest or freshness. There the zone's loss held panels for 3.2 s, probably for the metastore's election.
- The lone scan's workers used 108 CPU-s for the 43 in slots, and it made 85,000 requests.
