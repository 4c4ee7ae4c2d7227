# Where a slow panel's time goes

## Problem

Quiet tenants' panel p99 missed its target (1.25x) beside scans on 24 cores and beside ten noisy tenants, shares of `query-weights` were
35% or more from the weights, and a frozen worker or a lost metadata quorum cost panels about 700 ms. No run had had 2,000 dashboards, or had lasted
until compaction.

The method was a temporary patch that logged, for every query, the time to compile, to list files, the longest wait for a CPU slot, the time in slots and the
longest object read, and for every second the collector's work and the lateness of a timer. Figures are from 8-core AMD EPYC VMs (6 cores for the cluster, 2 for
the driver, data in memory) unless they say 24 cores. Their hosts were shared: the same load took up to three times the CPU on one VM as on another, so
comparisons are on one VM, and a single p99 varies by about 20 ms.

| slowest 2% of small tenants' panels, mean ms | total | longest read | listing | longest wait for a slot | in slots |
|---|---|---|---|---|---|
| calm, 170 dashboards | 110 | 98 | 6 | 1 | 1 |
| beside `scan` | 113 | 91 | 12 | 5 | 1 |
| beside `many-noisy` | 177 | 67 | 32 | 42 | 5 |
| calm, 2,000 dashboards | 201 | 58 | 17 | 83 | 1 |
| beside `scan`, 2,000 dashboards | 386 | 32 | 32 | 218 | 2 |

So the calm tail is one slow GET, as expected, but the misses are not: reads were no slower beside a scan, and none waited for a read slot. Earlier hedging and
fewer sequential GETs were therefore not tried. The misses were waits for CPU, and most of them lay in the first second of the noisy phase.

## Each change by itself

| problem | change | before | after |
|---|---|---|---|
| A granted slot is held while the kernel wakes its thread, so panels of 0.3 ms formed a convoy on two slots | A light tenant's first slice needs no free slot | Longest wait as above, 1,500 dashboards beside `scan`, two VMs: 16.8 and 5.1 ms | 1.1 and 0.6 ms |
| A new scanner had 500 ms of unpaced credit on each worker, and started with 200 MB of reads that no slot accounted for | Queries that are not refreshes use credit faster; reads are charged, and wait their turn | p99 of that first second, three VMs: 218, 240 and 87 ms | 207, 117 and 160; see below |
| A tenant's few large files hashed to one or two workers, so fairness per worker gave no shares | A scan moves to the least loaded worker while the tenant's other queries crowd its own | Worst share 157% and 161% off | 6% in one run, then 41%, 35% and 8%; see below |
| The start of a 15-minute window lies inside a half-hour file, whose partial result was new at each refresh | Partial results per row group | 330 million rows a minute, with 7 minutes of that file in the window | 93 million |
| Each compaction made the next refresh scan a minute of events again | The refresh uses the replaced files' results; the new files are scanned afterwards | Largest tenant's slowest panel 515 ms | 211 ms |
| Each refresh scanned ten seconds of events at once | Three prefetches between refreshes | Largest tenant's median panel 95-105 ms | 52-58 ms |
| A frozen worker was detected after 850 ms | Probes after 50 ms; an overdue one moves young calls | p99 of the second of the fault 1,006 and 899 ms | 330 and 282 ms |
| Without quorum, each `allow_stale` listing waited 500 ms, for three seconds | It waits 100 ms from the start of the stalled read | Neighbors' p99 660 and 671 ms | 89 and 96 ms |

Rows four to six are from the main job with 400 dashboards, at 150,000 events/s for 20 minutes (row four) or 300,000 for four. The last two compare whole releases, but
only those changes concern the fault. Failpoints switch off `disable/credit-factor`, `disable/read-charge`, `disable/warmup` and `disable/prefetch`.

The second row is weak evidence. Over the whole phase the neighbors had 184, 132 and 140 ms with both parts off, 199, 113 and 107 with both on, 118, 111 and 126 with only the
credit factor, and 102, 131 and 118 with only the read charge. In `many-noisy`, one pair of runs gave 280 against 119 ms. A credit of 15 ms instead of 60 made no difference in twelve short runs.

The later misses of the shares were the scenario's. It counts a scan that overlaps the end of the noisy phase in proportion to time, but that scan ran several times
faster once all other load had stopped. The competition now goes on until the measured scans end, for at most another `--duration`. Since then the worst share
was 4% off with 107 scans, 16% with 123, 26% with 167, and 89% and 110% with 57 and 50. Scans now run near the pacer's minimum, and a tenant's 32 scans finish together, so the tenant of weight 1
finishes none in time and the count is too coarse. CPU time per tenant would be a better measure; it is not exported.

## All changes together

`scan` on 24 cores with 2,000 dashboards, a disk and a compaction every 20 s, most of which fell in the noisy phase. The releases alternated, and the newer has other changes too. Panel p99 in ms, calm → noisy:

| tenants | before | after |
|---|---|---|
| neighbors | 106 → 156, 103 → 118, 117 → 126 | 103 → 138, 124 → 113, 107 → 112 |
| largest | 260 → 1,890, 184 → 276, 178 → 301 | 182 → 359, 206 → 171, 161 → 141 |
| scans finished | 59, 103, 80 | 227, 288, 303 |

The first newer run had a stall of two seconds that delayed ingest too; it was not diagnosed. On 6 cores with 2,000 dashboards and phases of 130 s, the neighbors had 119 → 2,351 before and 115 → 182 after, in one run each.

## Options that lost

- **Eight more reserved slots** instead of the overdraft. A new scanner takes them all while it is light: the first second's p99 was 135, 442 and 532 ms against 89, 159 and 139.
- **A virtual time for the whole cluster.** Not built. It cannot give a tenant four sevenths of the CPU while its files are on one worker of three, and once every tenant
  has work on every worker, the local schedulers suffice.
- **Deriving a compacted file's partial result from those of its inputs**, with no scan. Not built. The window's start cuts that file a quarter of an hour later, and the
  scan would only move there.
- **Inferring a compaction's inputs in the coordinator**, from revisions and row counts. A listing hides files outside its time range, so equal counts prove nothing. The catalog
  sees the whole swap.
- **Pacing a scan by the latency of other tenants' reads**, for the 500 GB scan that saturated small object stores. Not built. A log-normal latency needs about 50 samples to show
  a rise of 25%, which is over half a second of a worker's reads; the first seconds of a 40 s scan would still decide the p99. The store itself would have to prefer light readers.

## What failed

- **The first fast failover.** It called a worker overdue when only its probe was late. With 2,000 dashboards on 6 cores, the first second of the scans made all workers
  overdue, tenants moved to cold caches, reads doubled, and panels took 4-26 s until the load ended. That cause was inferred from the logs. A worker that answers any call now stays healthy. One of four later runs at that
  load, 85% of the CPU when calm, still collapsed.
- **Charging reads without waiting.** A scan's first hundred reads all started before the first charge had an effect.
- **Prefetching on the tenant's own account**, so that it is not paced like a scan. It used up the credit of the refreshes: with 2,000 dashboards beside `scan`, the neighbors had 980 ms
  against 565, in one pair of runs. It was reverted, and the reads of refreshes were exempted from the charge at the same time, on reasoning alone.
- **Suspecting the collector.** On 24 cores it stopped a worker for up to 100 ms while scans allocated 1-2 GB/s, but that was not what set the p99. The worst runs there were those in
  which the VM's CPUs waited for their host: 1-11 s in the runs that passed, and 84-340 s in those that missed by several times. Runs with little wait missed too, by less.

## Second pass: shares, stalls and cold reads

The shares were still 16-110% off, and panels missed beside scans on 6 cores. The same temporary patch was extended with a sample of each worker every 40 ms:
CPU time, page faults, allocation, collections and the paced rate. With `--object-faults none` the calm p99 is about 9 ms, so a stall cannot hide behind a slow
GET; those runs are marked *no latency*. Figures are single runs on 6 cores unless stated. Other work changed the query engine in the same hours.

### Shares

Both the scheduler and the measure were at fault. Figures are the worst tenant's difference from its share.

| cause | change | before | after |
|---|---|---|---|
| With the least served query first, 32 scans finish together | Long queries run in order of due time | 15% (one VM, alternated; the old measure) | 6% |
| The measure counted unfinished scans in proportion to time, which is wrong for a queue | It counts finished scans | | |
| A query was short for its first 10 ms, in which it took all scan slots, and its tenant's first 32 scans cost twice as much | It is long once pruning has left 333,000 rows | 28%, 27% | 7% |
| Tasks under 1 MiB never moved, so tenants on different workers did not compete | They move while a worker reports the tenant as busy | Scans of 100,000 events: 113% | 29% |
| Three tenants that start together on an idle worker each have a usual share of a third, so they regain all the credit that they spend | Only refreshes and background scans earn a usual share | 8 scans in flight, unpaced: 111% | 1% |
| | | Scans of 100,000 events: 29-85% | 2%; 22-30% once only long queries spend credit faster |

`disable/steady-credit` had shown the last cause: 165% against 5%. Counting a tenant's waiting queries as load on its coordinator gave 1% in one run and 190% in another, before that
cause was fixed, so its own gain is unknown. So is that of the more even balance for busy tenants, and of the charge per query: a flood of tiny queries left panels within their target with and without it.

### Latency

| cause | change | before | after |
|---|---|---|---|
| One copy of a large partial result into fresh pages cannot be preempted. A collection waited 134 ms for it, or the worker answered no call for 125 ms, and the gateway moved on | Partial results are passed in pieces (a change to the engine) | *No latency*, others' p99: 133, 24, 67, 246 | 21, 22, 18, 22 |
| A waking thread waited for a paced slice | The slice runs under `SCHED_BATCH` with a kernel time slice of 100 ms | p90 of cached queries in the worker, four VMs: 5.8, 10.9, 9.6, 5.5 ms | 4.4, 8.6, 7.5, 5.5. Four later pairs showed no gain |
| At 15% idle, scans on 32 cores took 250,000 page faults/s and slowed every core | Workers keep 35% idle, and pace by the time of their page faults | 2,000 dashboards, neighbors: ingest 28 → 39 and 23 → 40, panels 104 → 402 and 106 → 264 | 34 → 31 and 29 → 32, 109 → 101 and 101 → 105 |
| | Only the idle target | | 29 → 29, 113 → 123 |
| | Only the page faults | | 29 → 34, 125 → 111 |
| The kernel's readahead fetched 3.0, 8.2 and 2.8 times a cold range of 59 KB, 300 KB and 1 MB | The object store advises the exact range | 2.0 ms per 300 KB | 0.37 ms |
| Every query was compiled as a possible scan, and a small search spent credit 16-64 times as fast | Only long queries do | Neighbors' panels on slow VMs without headroom: 12.9, 14.0 and 15.8 s | 126, 127 and 140 ms |
| A large tenant's prefetches were paced beside a scan, so its next refresh had their work | A prefetch is scheduled like a refresh | 40 tenants, the largest ones' panels on three VMs: 169, 158, 543 ms; the slowest task 4.6 s | 169, 156, 960. The last was a saturated machine, with ingest at 0.9 s; the gain is not established |

The runs on 32 cores were on two VMs, and the later build also had the other changes of that hour. Those two changes cost the scanner half of its rate or more: 12.5 cores of workers and 70 scans became 6.5-7 and 16-27,
with about 4 of those cores serving dashboards. Pacing by page faults passed two of two *no latency* runs on fast VMs, and so did the two without it, so its own gain on small machines is not shown.

Not measured by themselves: turns at the object store's disk, separate scan slots for refreshes, the charge of 5 ms per MiB read, and the shorter unpaced start on small workers. With the readahead change, a cold
scan of 18 GB through four 2-core stores raised other tenants' panel p99 1.15 times, in one run. The 500 GB scan, at 1.9 times, was not repeated.

### The final build

On seven VMs with 6 cores, every target held in 4 of 7 runs of `scan`, 2 of 7 with 2,000 dashboards, 1 of 7 of `many-noisy` and none of 7 of `awkward`; the panels held in 5, 2, 3 and 3. The measured peak had risen, so
the calm load left only 9-42% idle, and scans mostly ran at their minimum. Two of the runs with 2,000 dashboards ended when the driver ran out of file descriptors. All 14 runs of `scan` with a failed node or without quorum passed.

Shares were within 10% in the 3 runs of `query-weights` in which weight 1 finished 90 scans or more, and in none of the 11 in which it finished 0-68. On 32 cores, earlier builds were within 3% in three runs of three.

### What failed in this pass

- **`SCHED_IDLE` for paced slices**, tried with privileges on the same four VMs: p90 4.4, 9.4, 8.1 and 4.6 ms, the same as the long time slice. The tails were not waits for a processor, so neither removed them.
  It would need a pool of threads, since a thread cannot leave that class, and a starved thread would hold up a collection.
- **A backlog that survives short gaps, and a limit on overdrafts**, against the self-sustaining credit. Two tenants stayed light, and the third got 1-30 of 3,000 queries per second for 8 s.
- **A smaller credit for every unknown query.** It shortened the start of scans, but with no usual share left, tenants that polled for new events lost their credit and their dashboards with it. That is the row with 12.9 s above.
  Runs on fast VMs had all passed.
- **Finishing a yielded row group first.** At most 13 hold decoding buffers at once, but the workers' memory hardly fell: 10.1 against 10.7 GB. Most of it is groups.
- **Bounding reads by their latency** was again not built. The readahead explained the stores' load.

### Two misses, looked at again

`query-weights` ran six times on 32 cores, with phases of 12 s. In two runs the VM waited 206 and 575 s for its host, and ingest stalled for seconds too. The slower one was stopped by our timeout of 85 s and reported a violation,
presumably its unfinished check; we did not keep the text. Panel p99 in ms in the other four, calm → noisy:

| tenants | panels in a phase | runs |
|---|---|---|
| neighbors | 460 | 111 → 135, 107 → **191**, 106 → **139**, 111 → 110 |
| others | 3,800 | 113 → 114, 113 → 113, 121 → 117, 117 → 124 |

Both groups use the same three workers. A dashboard's eight panels share their reads, so the neighbors' p99 is about the slowest of 57 refreshes, and one slow read or one short stall decides it. We did not find out which it was.

The driver ran out of file descriptors because its panels are an open loop with a timeout of 30 s: at 1,600 a second, a stall of 12 s needs 20,000 connections. It now has at most 8,192 in flight, and
the wait counts as latency. The stall itself did not recur in one more run on 6 cores.

## Open

- A tenant's long query uses up the credit of its own dashboards. Without headroom they then wait for the minimum rate. So do a tenant's first queries on a new coordinator: with its worker killed beside `scan`, the largest tenants' p99 was 2.0 s.
- A count of finished scans leaves the smallest weight short unless it finishes about 90. The likely causes, not measured: its first scan pays for the cold reads on every worker, and each of its 32 queries can hold 10 ms of work from its time as a short one.
- A tenant regains a tenth of a processor while it is absent from a worker. With one slot per worker and queries of a few milliseconds, that gives the smallest weight 20-35% too much.
- Floods of refreshes earn usual shares, so three of them can still keep each other light. This was not measured.
- Pacing keeps 20-35% of a machine idle while any light tenant is active.
- With little headroom in the calm phase, panels and ingest often miss beside any noisy tenant. Panels beside `awkward` missed only in runs in which ingest did too; no cause of their own was found.
- The object store's CPUs, network and uploads have no scheduler.
- A listing passes through the catalog and a metastore quorum, so it is the step that a saturated machine delays most.
