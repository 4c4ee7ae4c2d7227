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

## Open

- Without headroom in the calm phase, nothing holds. A tenant that has lost its credit is paced, so it is never idle, and regains none. With 2,000 dashboards and ingest beyond the peak of a slow VM,
  small tenants' panels took 2-18 s and freshness passed 30 s.
- In `many-noisy` and on 4 cores, the first seconds of the noisy phase still stall every process for 70-130 ms at a time. The workers then fault in hundreds of megabytes, which is the likely cause.
- Each of the three workers of `zorvane dev` may grow to 8 GiB whatever the machine has. Beside 12 GB of data in memory, two runs of five minutes exhausted 32 GiB.
- Pacing fills the machine up to its headroom target, which raises the median panel by 5-10 ms. With a calm p99 of 100 ms from about 150 refreshes, that leaves little room for chance.
- A listing passes through the catalog and a metastore quorum, so it is the step that a saturated machine delays most.
- A query that is not a refresh, such as a quiet tenant's first search, is paced after little CPU time while the machine has no headroom.
