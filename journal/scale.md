# Scale

## Problem

Until these runs the system had run only as `zorvane dev`, with 3 writers on one machine. The target is 15 million events/s and 300
writers. The machines were borrowed for about an hour at full size, so the order was 37 cores, 138 cores, then 884.
The [last run](#forty-one-minutes-in-three-zones) has [its figures](#the-figures-of-that-run) below. This page has what broke, and the guesses that were wrong.

## What broke

| problem | how it showed | change | gain |
|---|---|---|---|
| A coordinator suspected itself | `query_moved_tasks_total` rose by 3-7 per second on 2 healthy workers. Its own entry had no URL, so the probe after 250 ms of any local task failed, and the task ran again elsewhere | It does not probe itself | 0-1.3 moved tasks per second at 20 times the query rate |
| Each compaction round started at once | On 37 cores, freshness p99 went from 3.7 s to 7.9 s and panel p99 from 0.3 s to 1.8 s in the 15 s after a round began | Jobs start evenly over 90% of the interval | Same cluster, whole run: freshness p99 6.6 s to 4.6 s, panel p99 964 ms to 261 ms. The first change and the next one are in that figure too; they were not run separately |
| Small fresh segments were not compressed | Writers' packs took 54 B/event with 300 writers at 2 million events/s. Each byte is uploaded twice and read again, at about 9 CPU-s per GB per hop | Snappy from 512 bytes of dictionary, not 16 KiB | 250-row segment: 112 to 77 B/event, for 177 to 243 ns/event (one run each, on a busy machine) |
| Garbage collection deleted each object on every store | At full size the controller used 2.4 cores, 40% of its profile in `DeleteObject`: 135 objects/s times 72 stores. The search for orphans also read all garbage records once per store | Garbage records name the locations, and one search serves all stores | Both catalogs together: 2.4 to 0.75 cores |
| A query worker outgrew its machine | With `--cache-mib 8192` it held 21.6 GB under dashboards, and 31.6 GB of 32 GiB in the final check. Workers lost their leases three times | A soft heap limit of 1.5 times the cache and query memory | At most 18.5 GB under the same load and check, and no lost lease |
| Equal shares of the backlog | Found by arithmetic, not by a run: about 80 tenants hold overflow partitions, so the largest would get 429 after about 40 s without metadata quorum, with the disks mostly empty | A share binds only once one of the tenant's queue leaders is that full | No throttle in 2 minutes without quorum. The old rule was not run |
| A slow request header got 400 | 2 of 16 million requests in the first full run. A client does not retry a 400 | The gateway closes the connection instead | None in the next 47 million requests |

## A full queue disk that stayed full

In the two minutes without quorum, the one queue node with an 8 GB disk filled it. It refused appends, as designed. When the writers had
caught up, its backlog was 232 MB but its WAL stayed at 6.9 GB, and it logged "WAL write failed" every few seconds until the end. The other
two replicas served its partitions, so nothing was lost.

A segment is reclaimed only after the batch with the trim is synced, and that batch needed a new segment. The spare files exist for this, but
relocation of lagging entries ignored the reserve, and a started segment counted against it only when it was flushed. So payloads took the
last spare. The simulation's full disks had never hit this.

Started segments now count at once, and one more spare is kept that no payload may take, relocated or not. A WAL test covers the
accounting, and the simulation passes. The cause was deduced from the logs and the code: the stall was not reproduced, and the fix has
not run on real machines.

## Compressing packs

`--compress-packs` was off in the first full run and on in the second. Packs went from 43 to 28 B/event, the object stores' machines from 52 to 40
busy cores, writers from 28.0 to 28.7 and compactors from 21 to 20, in windows before garbage collection had much to do. Other changes landed between the
runs. The example deployment turns it on.

## What broke in the load driver

- Each driver made its own key for every tenant: 72,000 keys and 144,000 metadata changes for 18 drivers, each sent to 400 watchers.
  This was changed before it ran. Drivers now divide the tenants and exchange keys as events.
- Percentiles of 18 drivers cannot be combined. Reports now carry histograms with 2% buckets.
- The first ten-minute run was lost as evidence of exactly-once. Each driver's check reads every row of every tenant, fair scheduling
  gave the largest tenant one share among hundreds, and its query met the 90 s timeout on 10 of 18 drivers. They exited without a
  report. The other 8 found nothing lost or duplicated. The check now repeats such a query, and the run was made again.
- The scenarios gave the 16 neighbors their dashboards and probes once per driver. At 18 times the intended load they met their own
  concurrency limit, which spoils their query figures in both spike runs. Fixed, but not run again.

## Wrong guesses

| expected to break | what happened |
|---|---|
| 400 watchers of the configuration, while 4,000 tenants are created | Under 30 s |
| Batching between 16 gateways and 48 queue nodes | Each node still syncs once per linger, and the queue costs 2.2 CPU-s per million events at full size against 2.7 on 37 cores. But the tunnels' cost is per packet: queue machines are busy for 2.7 times their process's CPU |
| The overflow pool | Its 150 free partitions covered the step from nothing to 15 million events/s, and the controller refilled it within 10 s |
| Planning and swaps in one controller | 3-5 jobs per second on under one core, and the backlog of writer packs stayed level |
| The driver's gzip | 6.0 CPU-s per million events. Adding machines was cheaper than making the data less realistic |

## Left as it is

- Claims cost writers times shards: 800 calls and queue appends per second with 8 shards, whatever the load. With 16 shards on 138
  cores that was a fifth as many appends as the data. One call per deduplicator, and group commit in a shard, would remove most of it.
- Writers read only from a partition's leader. When one queue machine was starved by its host for 25 s, gateways hedged around it
  and ingest p99 over those 30 s was 109 ms, but the records on it became visible up to 25 s late.
- A cold cluster that gets its full load in one step answers slowly for about 10 s, while connections open and heaps grow.
- A tenant over its quota that ignores `Retry-After` still makes gateways read every refused body. Delaying the 429 for such a tenant would cut
  its rate, since it has a bounded number of connections. Not tried.
- The 500 GB scan doubled the panels' p99 while query workers were half idle, so their fair scheduling had nothing to divide. Pacing
  a tenant's reads by the latency of other tenants' reads is the next thing to try.
- After an outage each partition drains through one writer, so the tail is long: 130 s after 2 minutes.
- Deduplicators took new claims in bulk at only about 1.3 million per second in all, and slower as the index grew, since a lookup probes every table of its shard.
  That is 13 times the target rate. Reloading 420 million claims took 55 s. Rendezvous hashing gave one node 6 of 16 replicas, which probably set that time.

## The change log and pacing between machines

The change log and the second pacer had run only on one machine. These runs used 78 cores, with each machine's CPU time and each
process's metrics sampled every second. All are single runs, and a machine's steal time moved between 0 and 35% from one run to the next.

**The change log needed no change.** The guess was that 100 trims a second through one controller would fall behind. They share at most five flushes of the log a second, and the
backlog stayed at 2 s of data. A first run, on `e39959a`, had a commit p99 under 51 ms in the steady state, under 876 ms around the storm, and under 259 ms
around the controller's failover. Its latest probe took 10.5 s, and its 346 million events were stored once.

**Isolation** had these results before the last build. Each cell is p99 in ms, calm → noisy; the builds from the third row on are the named one with the [writer's pipelines](writer.md#a-pipeline-for-each-overflow-partition).

| build | scenario, calm events/s | ingest: neighbors, others | neighbors' panels | worst freshness, s |
|---|---|---|---|---|
| `e39959a` | `in-quota`, 895,000 | 44 → 48, 42 → 50 | 125 → **159** | **11.3** |
| `e39959a` | `over-quota`, 843,000 | 40 → 45, 40 → 45 | 164 → 155 | 4.4 |
| `67b7e8e` | `in-quota`, 894,000 | 58 → **426**, 56 → **427** | 154 → 160 | 5.0 |
| `42e8c95` | `in-quota`, 894,000 | 48 → 54, 69 → **109** | 131 → 126 | 4.8 |
| `42e8c95` | `many-noisy`, 1,115,000 | 48 → **88**, 54 → **116** | 128 → **192** | 4.4 |
| `10513fe` | `in-quota`, 1,058,000 | 35 → 42, 41 → 49 | 124 → 125 | 4.4 |
| `10513fe` | `scan`, 1,140,000 | 49 → 39, 46 → 39 | 142 → **180** | 3.5 |
| `10513fe` | `over-quota`, 1,140,000 | 37 → 33, 44 → 30 | 135 → 147 | 3.7 |

| miss | cause | outcome |
|---|---|---|
| Freshness of 11 s | The writers, whose lag pacing does not see | Fixed in the writer |
| Neighbors' panels in the same run | Probably the probes: each polls five times a second until it is visible, and one worker went from 15% to 45% busy. That may be why they doubled at full size too | Gone with the lag |
| Ingest p99 of 426 ms | One gateway had 20% steal time. Its appends passed the hedge delay, and up to 5,400 hedges a second added to its load | Hedges now go only to a faster partition. The next run had at most 1,300 a second |
| Ingest p99 of 88-116 ms | One queue machine had 15-25% steal time. The spike's rate went from 450,000 to 1.2 million events/s and back every 4-5 s, and at each top that machine's appends were hedged for a second | Not seen after the queue's direct I/O and earlier follower syncs. The pacer did not change |
| Neighbors' panels beside scans | Pacing holds the 4-core workers at 65-70% busy, against 15-30% in the calm phase. The object stores were under 50% | Open |
| The largest tenant's panels beside scans: 1.7 s and 8.8 s on `10513fe`, against 0.3 s. On `5915302`, 0.2 s in `scan` and 1.0 s in `many-noisy` | Not traced here. Its prefetches were paced with the scans, and its compiling and merging used credit 16 times as fast. The scenario has too few samples to judge it | Changed in `55d67eb` and `2c27877`, which have not run here |
| One overflow partition still reserved after 35 s, on `5915302` | The tenant's calm rate, 12,300 events/s, is near the threshold for a release. One second above it probably restarted the 20 s delay | Changed in `4bf6faa`, and not run again here |

The 16 s freshness of the largest tenants at full size has a candidate in the writers' pipeline, but it was there in the calm phase too, so it stays unexplained.

**More encoders for compressed packs did not help.** With two writers at 700,000 events/s, freshness p99 is 4.2-5.5 s, and one thread encodes a pack for about a second.
Starting a thread per 6 MiB, not per 24, was run in three alternating periods of 20 s: p99 4.3, 4.7 and 5.5 s against 4.4, 4.2 and 4.5, for 4-14% more CPU in the writers. It was dropped.

Also left as it is:

- A gateway pools the append latency of all queue leaders, and reads the 90th percentile. It cannot see one saturated node among more than ten.
- With the followers' earlier syncs, each of four queue nodes synced 410-460 times a second, up from 95. The queue's CPU per million events went from 1.26 s to 1.7 s, and ingest p50 from 30 to 22 ms.
- About 5 s after a controller is killed, its successor starts, and that catalog's listings stall for a second. Its 2-core machine was 96% busy; the work was not profiled. Compaction then pauses for one interval.
- With `--scan-events` at its default of 15 million, the 32 scans of `67b7e8e` ran for over 90 s beyond their phase on 8 cores. That run was stopped, and later ones used 4 million.

## Forty-one minutes in three zones

The first full cluster had 596 cores besides its object stores. Over ten minutes its p99 was 78 ms for ingest, 4.2 s for freshness and 241 ms for panels, at 9.6 CPU-s per million events,
and it scanned 500 GB in 42 s. This run tried 319 cores, sized from 2.5 million events/s on 81. Its build was `dd42a8c`, and the catalogs got one fix in minute 7.

| wrong guess | what happened |
|---|---|
| Dashboards need 15 busy cores, by a run of four minutes | They need 25 once their 15-minute range is full. Rows scanned went from 50 to 193 million a second, and panel p99 from 222 ms to 2.3 s |
| More workers cure that, since goroutines waited for CPU slots | Twice the workers scanned 369 million rows a second on 48 busy cores, for a p99 of 1.3 s. The causes were [found later](dashboard-caches.md) |
| Gateways at 55% have room | Drivers send evenly, so one gateway with 30-43% steal time throttles while the others idle |
| The scan takes about 90 s, since 67 GB took 44 s on 12 cores | It did not finish in 200 s. It was not profiled |

**Cold caches collapse the dashboards.** New workers, and later the zone's loss, moved tenants to workers without their cached results. Panels then met their 30 s timeout
and the workers stayed at 93% busy. After the zone's loss that lasted over four minutes, until about when the controller was restarted; whether the restart ended it is unknown. This is the largest open problem.

**Repair competes with the metastore.** It copied 130 MB/s through a controller that shared 4 cores with the metastore's leader, and commit p99 went from 51 to 259 ms and more. That
happened twice: at the start, because the scan's links were made late and 265 of its files were in one zone, and after the zone's loss, when it was still copying 2 minutes after the zone's return.
The catalogs were restarted in minutes 2, 7 and 38 to stop it. Repair belongs on the compactors.

**A new controller waited a whole interval before its first merge,** and files went from 221,000 to 514,000. It now starts from the current snapshot, which has not run at this size.

**A zone's loss without spare gateways.** At 2.5 million events/s, three gateways were 63% busy. Two held the load for 30 s. Then each refused 8,000 retries a second, and goodput
fell to 62% until the zone returned. Freshness stayed under 10 s and no panel failed. Polling the lag of 758 partitions was no problem: all catalogs together used 0.4 cores.

**The check** by request reads every file once per driver. One statement of digests for all drivers checked 37 billion events in about two minutes, with 24 more query workers.

### The figures of that run

The servers had 319 cores, and later 361, without the object stores. Hosts took up to 43% of a machine's time.
Each of 20 drivers ran this. Packs were compressed, query workers had 8 GiB of cache, and objects had two copies under the `s3` profile.

    zorvane bench --json --failover --url GATEWAYS --driver-count 20 --driver-index N --start-at UNIX_SECONDS \
        --rate 750000 --dashboards 100 --duration 41m --concurrency 20000 --resend-fraction 0.001 \
        --query-timeout 100s --no-compact --check-digests --report-interval 10s > N.json
    go run ./test/scale merge *.json

![Throughput and latency. Shaded: new query workers, the three failures, and the zone's loss](scale-full.svg)

The table has p99 over all 4,000 tenants. Bold misses a limit: 300 ms for ingest, 30 s for freshness, 1 s for panels, 100 ms for commits.
Freshness is measured by queries, so it includes their delay.

| period | ingest | throttled attempts | freshness | panels | commits, under |
|---|---|---|---|---|---|
| Calm, 319 cores, 6 minutes | **337 ms** | 0.4% | 6.2 s | **2.3 s** | 115 ms |
| Six query workers join, with empty caches | 70 ms | 0 | **97 s** | **10% failed** | 115 ms |
| Calm, 361 cores, 5 minutes | 98 ms | 0 | 5.3 s | **1.3 s** | 77 ms |
| The half-hour merge, which continues below | 159 ms | 0.2% | 5.2 s | **1.4 s** | 77 ms |
| Spike, scan and commit storm at once | **760 ms** | 0.4% | 11.5 s | **2.7 s** | 115 ms |
| A gateway loses power | 98 ms | 0 | 6.7 s | **1.7 s** | 115 ms |
| The controller's zone is cut off for 2 minutes | **3.0 s** | 1.7% | **over 120 s** | **48% failed** | **876 ms** |

- Over the whole run, ingest p99 was 218 ms, and 130 ms for the smaller half of the tenants. Every request was acknowledged in the end. The last minute had a p99 of 3.0 s, with no injected fault.
- The spike added 3 million events/s for 130 s. All were accepted, with a p99 of **4.6 s**. The storm killed 50 writers and paused 50 for 20 s.
- The cold scan of 498 GB **met its timeout of 200 s**. Its 960 files were hard links to 20 generated ones.
- Without the zone, writers kept up, with a backlog of at most 50 s. Query workers saturated, and still were 2 minutes after its return, when the controller was restarted.

Cores in the calm period at 361. With the half-hour merge, the processes took 9.2 CPU-s per million events.

| role | machines × cores | busy | in the processes | largest process |
|---|---|---|---|---|
| gateway | 15 × 7 | 60 | 37 | 0.6 GB |
| queue | 12 × 6 | 35 | 13 | 0.9 GB |
| 25 writers and a compactor | 12 × 7 | 47, or 52 in the merge | 29, or 35 | 5.9 GB |
| query worker | 12 × 7 | 48 | 29 | 19 GB |
| metastore, catalog, deduplicator | 3 × 4, 2 × 2 | 7 | 4 | 3.5 GB |
| object store, if not S3 | 108 × 1, for their disks | 56 | 22 | 0.2 GB |

A zone's loss adds half to the other zones' load. Gateways that were 57% busy then throttled. So keep machines under 45% busy, which is
**about 440 cores**, or 30 per million events/s. That size is calculated, and would not warm the query workers' caches.
Give catalogs machines without a metastore member: repair copies objects through the controller.

The queue writes 110 bytes per event over all replicas. Files take 23 bytes per event and copy.
