# Pacing: history, one rate, and the tail of latency

The pacer has been [replaced](overload.md). This continues [isolation.md](isolation.md), whose first pacer left most ingest scenarios outside their targets. Figures are the neighbors'
ingest p99 in ms, calm → noisy, unless stated. All are single runs on AMD EPYC virtual machines whose hosts took up to 12% of the CPU time, so
only large or repeated differences are established. "6 cores" and "24 cores" have a disk; "9 cores" uses tmpfs.

## Method

A temporary build logged, for each 100 ms and process, a quiet request's wait for a decode slot, its append latency, the WAL's sync time and batch
size, the pacer's rate, CPU time, page faults, collections, steal time, and how late the driver sent. A p99 over 15 s is decided by two such intervals,
so we read the slow ones. Averages over the phase had hidden every cause below.

| where the time went | cause |
|---|---|
| The largest tenants waited seconds for a slot | Their steady rate was above the fair share among ten noisy tenants |
| Everything was slow in a spike's first 1-2 s | The pacer started unlimited, and each tenant had 200 ms of credit times its weight |
| Appends took 45-60 ms with syncs of 8 ms | `GOMAXPROCS` had been lowered to save wake-ups |
| Appends took 0.5-1.7 s for several seconds | Syncs of 100-600 ms, with batches of 20-40 MB and 30,000-130,000 page faults/s in the queue nodes |
| Quiet requests were sent 10-100 ms late | The driver's own collections and dials |
| Single intervals of 50-100 ms | A large dashboard, a writer's flush and a compaction at once; a gateway's collection on a busy machine |

## Options for a large, steady tenant

| option | outcome |
|---|---|
| Give it a larger `weight` | The previous answer. It needs an operator to follow every tenant's size |
| Protect an absolute rate, learned over time | Not built. A tenant that was alone would have learned the whole machine, and a gateway's failure doubles every rate on the other |
| Protect its usual *share* of the light tenants' load | Chosen. It needs no warm-up, follows a failover, and is only one more source of the existing credit |
| Strict priority for steady tenants | Not built. Tenants that saturate the cluster together from the start would all be steady, and starve a newcomer |

History and weights conflict under saturation. A tenant with a backlog of 3 s loses its credit, so those that ask for more than they get share by weight alone.
Its usual share then goes to the common minimum. Without that, the largest tenants fell behind together near the peak and never caught up.

## What each layer gains by itself

6 cores, `--peak-rate 900000 --tenants 1000 --duration 20s`, with one `disable/NAME` failpoint each, in two or three runs. The figures are the noisy phase's; calm was 24-47.
This build still had the free-riding fault below, which is why the first row is poor.

| scenario | switched off | neighbors | largest tenants | note |
|---|---|---|---|---|
| `many-noisy` | nothing | 452, 509, 131 | 739, 544, 129 | |
| | `steady-credit` | 87, 971 | 9,017, 23,631 | The largest tenants got 92% and 51% of their events in |
| | `pacing` | 1,671, 748 | 1,723, 709 | Freshness 7.3 and 5.1 s, from 4.0 |
| | `fair-scheduling` | 4,310, 2,455 | 4,553, 2,464 | Freshness 8.1 and 5.6 s |
| | `scheduling-classes` | 272, 60 | 282, 59 | No gain shown |
| `in-quota` | nothing | 35, 33 | 36, 34 | The spike got 244,000 and 388,000 events/s |
| | `pacing` | 1,422, 51 | 1,488, 46 | It got 561,000 and 761,000: pacing costs it half |
| | `fair-scheduling` | 1,395, 223 | 1,467, 220 | |
| | `shuffle-sharding` | 37, 35 | 42, 41 | No gain shown, since a paced spike builds no backlog in the queue |
| `over-quota` | nothing | 59, 51 | 62, 56 | 27,000 refusals |
| | `admission` | 41, 37 | 44, 40 | 137% and 185% over the quota. Pacing a tenant is cheaper than refusing it |
| | `refusal-delay` | 91, 151 | 93, 154 | 160,000 refusals |

## What each change gains by itself

| change | measured on | before | after |
|---|---|---|---|
| Usual shares, one rate for all busy tenants, a slow start, less credit (together; the first is separated above) | `many-noisy`, 9 cores, neighbors and largest | 100 and 8,684 | 39 and 37 |
| Tenants below the fair share count against the rate | `many-noisy`, 6 cores | 452, 509, 131 | 318, 38, 55, 47 |
| | Slots used in the simulation, with a minimum of 0.3 | 1.9 | under 0.66 |
| No reduction of `GOMAXPROCS` on a busy machine | `in-quota`, 6 cores, five machines in pairs, calm | 36, 32, 36, 37, 52 | 32, 30, 32, 31, 29 |
| | The same, noisy. Two more pairs had over 5% steal time | 133, 41, 63, 60, 133 | 55, 38, 60, 44, 52 |
| A light tenant's small decode needs no free slot | `in-quota`, 6 cores, the three pairs with the least steal time | 40, 50, 41 | 38, 39, 35 |
| Pacers update at the same wall-clock times | Error of the smallest share in `ingest-weights` | 12-23% | under 10% in eight runs; 10%, 14% and 21% in three |
| The WAL reuses up to four buffers of any size | Bytes allocated for 200 MiB in batches of 20 MiB | 1,044 MB | 0.3 MB |
| The minimum follows the light load in 150 ms, not 1 s, and is 0.3 of it, not 0.25 | Peak on 9 cores, million events/s; the first pacer had 1.42-1.63 | 1.31-1.48 | 1.43-1.70 |

Not measured by themselves: the 90th percentile as the signal, its deviation term, the smaller minimum in a stall, the advance charge of large decodes, the longer
refusal delay, the 8 s limit on waiting, and keeping more spare WAL files. For the last, `dd` with `oflag=dsync` wrote 2.0 GB/s over a file and 1.1 GB/s to a new one.

## What failed

- **The mean latency of appends.** Bulk traffic fills group commits before the linger ends, so under a spike the mean *fell* from 17 to 16 ms while the p99 rose.
  The baseline was also learned on the idle cluster (5 ms), so ordinary load looked congested, and it drifted up during a lasting spike.
- **A slow start lowered the peak by 15%.** In a closed loop the largest tenant holds every connection once it is paced. That would have made each scenario easier,
  since the calm load follows the peak, so the peak was compared after each change to the minimum.
- **Free riding.** Virtual time advanced at the rate divided by the weights of the *waiting* tenants. Any other tenant could use as much again, counted as light,
  and so raised the minimum. Seven tenants that ramped together saturated the machine for a second.
- **Unequal gateways.** With independent, noisy controllers, the heaviest tenant's closed loop collected at the slower gateway, and the other gave its share away.
- **Removing idle tenants** from the scheduler's map would have erased their history whenever 1,024 were known. It was found by reading, not by a run.
- **Kernel priorities.** Query workers at nice 4, compactors or writers under `SCHED_IDLE`, and nice time counted as busy gave 36-47 against 40-55, within the noise.
  Writers under `SCHED_IDLE` took freshness to 9 s once. None was kept.

## Changes to the driver

Each noisy load has its own connections: with one pool, a spike took the quiet tenants' idle ones, which no real tenant can do. A ballast makes the driver collect
once per 4 GiB, where each collection had delayed about 100 ms of requests. Rates, durations and targets are unchanged.

## Open after the first pass

- **Beside scans,** one run on 9 cores with 1,000 tenants had ingest 30 → 76, from two slow seconds that were not diagnosed.
- **Stalls of the WAL on 24 cores.** They remain with the buffers reused, and last about 3 s. They start 3-11 s into a spike, at about 3 million events/s in total, when one virtual disk takes three
  replicas and the objects. The host's write-back or its supply of fresh pages is the likely limit; we could not see the host. Pacing reacts within 100 ms,
  but by then the quiet load alone exceeds what the disk takes. Priority inside the WAL would therefore not help, and was not built. `O_DIRECT` was not tried.
- **Hedges in such a stall** can add 5,000 copies when all leaders are equally slow.
- **On 6 cores** the calm load with compaction leaves almost nothing idle, and the minimum rate is still granted. A minimum that follows history would protect latency there,
  at the cost of the quota of a tenant that is inside it.
- **A storm of 1,500 connections** delays others for 100-300 ms, partly in the driver. Accepting is not scheduled, because a connection has no tenant yet.
- **A calm load with no headroom.** A large tenant that has lost its credit is paced, is never idle, and does not regain it. Its panels took 2-18 s on an overloaded VM. Two ingest
  runs on 6 cores collapsed in the same way, with waits of 10 s and failures. The 8 s limit and the usual share in the minimum answer that, but it was not reproduced afterwards to check them.

## Beside the release, at an equal load

`d21a8b5` and `abff3c7` ran at the same time on separate sets of 9 cores of one otherwise idle VM, with data on tmpfs and the new driver for both.
The scenarios measured a peak of 1.32-1.55 million events/s for the new build and 1.56-2.02 million for the release. The first guess was the pacer,
but reverting `ee274b9` gave 1.32 million too. A plain closed loop of 15 s showed the cause (one run each):

| build | events/s | with 400 dashboards | its worst freshness |
|---|---|---|---|
| `abff3c7` | 2.07 million | 1.86 million | 5.3 s |
| `d21a8b5` | 2.59 million | 2.29 million | 9.9 s |

The gateways now accept more than the writers, which have a lower priority, can commit, and the scenario discounts that lag. The sustained peak of
either build was not measured. So the new build's default calm load is 15-35% lower than the release's, which flatters a comparison. Ingest p99 in ms, one run each:

| scenario | peak | neighbors, release | neighbors, new | largest, release | largest, new |
|---|---|---|---|---|---|
| `in-quota` | measured | 53 | 142 | 93 | 179 |
| `in-quota` | 1.95 million | 44; 42 | 46; 43 | 80; 48 | 51; 38 |
| `many-noisy` | measured | 321 | 44 | 12,976, and 564 refusals | 43 |
| `many-noisy` | 1.95 million | 69 | 78 | 19,653, and 5,378 refusals | 85 |
| `awkward` | measured | 62 | 67 | 82 | 61 |

The calm p99 was 30-35 ms, so every run missed. The clear gain is that of the largest tenants. For the neighbors these runs show none that repeats.

## Second pass: a sustained peak, and what delays a request on a busy machine

The other roles changed at the same time (the queue's direct I/O and phases, the writers' pipelines), so only the paired figures below belong to one change.

### Method

Whole runs differ too much to compare scheduling options: the same build gave 37 and 741 ms on two machines. A temporary build therefore switched
between options every 1.7 s inside one noisy phase of 85-190 s, in all processes at once, and counted the quiet requests over 40 ms by option. That pairs
every option on one machine and one minute. It overstates an option that only postpones work, and cannot show freshness, which cost us a wrong decision (below).

A null run, whose spike is 40,000 events/s, shows what noise alone does. With the final calm load on 6 cores it passed 10 of 10, so the misses there are the noisy tenant's. With the first build, one of three
null runs on larger machines passed: two missed the panels' limit by 1-3 ms.

### A steady load that never recovered

At 85% of the peak, any stall of 2-4 s left the largest tenants with a backlog for good, while 1.5-3 of 8 cores were idle. Four faults combined:

| fault | fix | longest wait in its simulation, before → after |
|---|---|---|
| Credit and the minimum followed the *light* tenants' load. Each tenant that lost its credit lowered both for the others | The usual shares of saturating tenants are held, and count in that load. The minimum is at least twice their sum | 14.6 s → under 10 ms |
| A load that began in a backlog recorded no history | What credit pays is always recorded | 9.4 s → under 10 ms |
| A delayed tenant shared the paced rate by weight with noisy ones. In a run on an overloaded machine it waited 8 s for two minutes | A tenant that had not grown when its backlog began keeps 1.5 times its usual share | 16.5 s → under 10 ms |
| Each grant scanned all waiters of its tenant, up to 17,000 | The scan is skipped if they belong to one job | not measured |

On 11 cores at 1.2 million events/s, with a quarter of each core taken by a real-time process, the backlog of a 2 s stall now drains in about 3 s.

### What each change gains by itself

| change | measure | before | after |
|---|---|---|---|
| Writers and compactors under `SCHED_IDLE` | % over 40 ms, 6 cores, five machines | 1.1, 0.09, 18, 8.3, 1.5 | 0.56, 0.03, 2.2, 2.0, 0.91 |
| | The same with the noisy tenant paced to nothing instead | | 0.95, 0.08, 6.5, 5.4, 1.1 |
| | Again after the next change, the five machines that were not overloaded | 0.15, 3.5, 17, 30, 4.5 | 0.01, 0.24, 3.8, 7.4, 0.48 |
| Twice the gateways' `GOMAXPROCS`, with the same slots | % over 40 ms, five machines | 5.1, 0.03, 0.07, 0, 0.01 | 0.09, 0, 0.15, 0, 0.17 |
| | With 0.6 times instead | | 71, 2.2, 42, 19, 15 |
| The minimum falls to a fifth without headroom | % over 40 ms, 8 cores, seven machines | 4.7, 4.1, 0.11, 15, 4.4, 4.3, 6.1 | 3.2, 1.0, 0.23, 3.6, 2.0, 7.1, 4.1 |
| | Runs passed on 6 cores, all five scenarios, unpaired and together with more decode slots | 12 of 42 | 20 of 41 |
| Writers at nice 1, not 6 | Worst freshness in 10 s of saturation, 11 cores | 7.4 and 7.6 s | 3.7 and 4.6 s |
| | Accepted there, million events/s | 1.55, 1.60 | 1.53, 1.66 |
| Huge pages for bodies over 4 MiB | Gateways' page faults/s in `awkward` | about 30,000 | 11,000 and 14,000; no gain in latency shown |
| The driver touches its heap before the phases | Quiet requests over 40 ms when 1,536 connections open, one run each | 716 and 951 | 325-498 |

The gateways lacked Go processors, not CPUs: a thread that waits for the kernel keeps its processor, and runnable goroutines waited 15-60 ms behind four such threads
while those of the queue waited 1-3 ms. Doubling them once more gained nothing. Their decode slots then rose from a half to two thirds of the processors, so that
one gateway can carry the whole load; that was not measured by itself.

With writers at nice 1 the scenarios no longer discount their peak, so the calm load is 20-40% higher than in all figures above this section. Pass counts before and after
are therefore not comparable. With `disable/deferral`, 5 of 16 runs on 6 cores met the ingest targets, against 9 of 16, at a measured peak about a tenth higher.
The other layers were not measured again.

### What failed in this pass

- **`SCHED_IDLE` for the decodes of heavy tenants** added nothing once writers and compactors had it (0.51, 0.01, 2.2, 3.4, 0.42%). It was the first idea. A flush or a
  compaction delays quiet requests more than a paced tenant does.
- **Other classes for the batch roles.** A slice of 100 ms was mostly worse. A slice of 0.3 ms, a nice value higher by 7, a third of the CPUs as affinity, and
  `SCHED_IDLE` for compactors alone gave no gain that repeated. Nor did a slice of 0.3 ms for gateways, or decoding without a locked thread.
- **Deferring writers without a guard.** The kernel wakes other threads on a deferred thread's CPU as readily as on an idle one, so it gets about a third of a
  processor. On 11 cores three writers got 1.1 cores while 1.3 were idle, and freshness reached 10 s. Hence the test for lag. Ending deferral after 0.5 s of saturation, not 1 s, caused
  the only slow seconds of one run.
- **A fixed minimum of 0.15.** The tenants over quota in `many-noisy` then got half of their quotas. The elastic minimum does that only without headroom.
- **An idle target higher by 8%** came close to no noisy tenant on three of seven machines, but cost a spike 20-60% of its rate.
- **Yielding or sleeping between the driver's first requests** did not shorten the delay of a connection storm.
- **Longer delays of refusals** were not built. They slow only a client with a bounded pool, and multiply the connections of any other.

### Still open

- **On 32 cores the disk is the limit.** The peak of 10 s has no compaction. At 60% of it the device writes 470-660 MB/s, a spike and compaction take that to 800-900, and group
  commits then take 20-180 ms. Discards of 37 MB and the object store's reads show in many slow intervals. I/O priorities were not tried: under `mq-deadline` they starve the lower class for up to 10 s.
- **Four of eighteen runs on 32 cores** began with a backlog of several seconds, on hosts that took 70-430 s of CPU from the run. In three it drained slowly or not at all, and in two quiet tenants got 429s or failures. The
  driver's 4 GiB of touched memory may provoke that: none of six earlier runs had it.
- **A connection storm** still delays about 100-250 ms of quiet requests, mostly inside the driver.
- **Large requests** make a gateway allocate 100 MB/s, and quiet decodes then wait 20-60 ms for a collection.
- **Without a light tenant nothing is paced,** so if the disk saturates before the decode and append slots do, shares follow connections, not weights. This was reasoned, not measured.
- **Three or more closed loops of equal history** can keep each other light, since each earns up to a third of what all spend.
- **More processors may cost a gateway CPU.** Requests of 1 and 10 events took 17% and 21% more of it across a range of commits with that change, in one run each. It was not bisected.

## Third pass: batching as slack, and what else writes to the disk

### Method

A temporary build switched several options independently, each by a pseudo-random bit of the current 1.5 s, in all processes at once. One noisy phase of 130-200 s then gives each
option's effect from 80-127 intervals, on one machine and under the same drift. The measure is the percentage of quiet requests that spent over 30 ms in the gateway, and t is Welch's statistic over
the intervals. It also logged each role's CPU time and the disk's writes and discards per 100 ms. Builds and tests ran on the VM's other cores.

"12 cores" is `many-noisy` at `--peak-rate 2200000` (2,400,000 in the first run), with the driver on 7 more. "20 cores" is `ingest-weights` at 2,600,000, shared with the driver. Both have a disk.

### What each change gains by itself

| change | measured on | slow requests before → after, % | t | cost |
|---|---|---|---|---|
| Urgent appends | 12 cores | 11.0 → 3.6 | 8.3 | The queue took 1.45 cores, not 1.19, and the noisy tenants got 9% less |
| The queue at nice -10 | 12 cores | 10.9 → 5.2 | 5.6 | None seen. It needs privilege |
| Uploads take turns at the disk | 20 cores, two runs | 3.1 → 0.24; 1.05 → 0.24 | 2.1 in the second | None seen. One slot and two were alike |
| The cached view is not rewritten for a change of partitions | 20 cores, consecutive runs, so not paired | Neighbors' p99 in the calm phase 40 → 30 ms, and in the noisy one 48 → 33 | | A second file |

**Urgent appends.** Two thirds of the calm p99 is deliberate: the client's 5 ms and the leader's linger of 15. Shortening those for good would cost 0.25 cores at any load, which is 15% at
300,000 events/s. So they are shortened only beside a busy tenant on a busy machine. This hides the noisy tenant's delay from the others, and does not remove it. Their median falls from 18 to 12 ms in a noisy phase.

On 32 cores the first version gained nothing in `ingest-weights`: 35, 36 and 41 ms before, and 43, 38 and 58 after. The disk is the limit there, and the pacer raises the rate until appends
take 30 ms, however they got their slack. An urgent append therefore counts as 8 ms slower. That allowance showed nothing by itself on 20 cores, where the CPUs are the limit, and was not separated on 32.

**The cached view.** Many slow intervals had a discard of 37 MB, which the second pass had seen too. The first guess was the WAL's removal of spare files. A limit that follows their recent
peak changed nothing, and was dropped. Every discard was in fact a multiple of 2.17 MiB, and 37 MB is 17 of those: each node rewrote and synced its copy of 4,000 tenants whenever an overflow
partition was reserved or released. So one tenant's growth stalled every node's disk at the same moment.

**Uploads.** A compactor sends 16 at once, and the disk then wrote 1.2-1.7 GB/s with syncs of 50-110 ms.

### What showed no gain

| option | slow requests without → with, % |
|---|---|
| Each upload limited to 256 MB/s | 20 → 13, 8.3 → 7.7, 2.2 → 1.9 and 0.8 → 2.3. The bursts are many uploads, not one |
| All uploads limited to 300 MB/s | 3.1 → 0.11, like the slots, but it would cap a faster disk |
| Compactors' reads limited to 150 MB/s | 15 → 16, 9.0 → 7.0, 1.9 → 2.3 and 1.4 → 1.8 |
| Four processors for each queue node | 16 → 15, for 0.2 cores |
| An urgent linger of 3 ms, or of 9 | 16 → 14 for 0.2 cores; 1.9 → 2.3 |
| Timer slack of 0.3 ms in the queue, or in gateways | 13 → 18; 13 → 17 |
| The object store at nice -10; query workers at -4 | 7.6 → 8.5; 6.6 → 9.6 |
| Paced slices that are not preemptible | 2.2 → 2.0 |

Gateways at nice -8 gave 3.0 → 1.1 (t = 4.3) once the queue had its priority, and nothing before that at -6. It was not kept: saturated gateways would starve the writers and the panels,
and a cluster of a developer would outrank everything else on the machine.

### All together

`91a8df3` and `5f1ee80` alternated on a 32-core VM that ran nothing else, shared with the driver, with `--peak-rate 4000000 --duration 15s --warmup 6s --ramp 4s --recovery 1s`. Neighbors' ingest p99 in ms;
**bold** missed a target for some group.

| scenario | before | after |
|---|---|---|
| `in-quota` | 88 → 74, **29 → 33**, **29 → 43** | 25 → 28, **27 → 36**, **29 → 45** |
| `ingest-weights` | 27 → 35, **27 → 33**, **32 → 57** | 28 → 30, **30 → 41**, 29 → 33 |

Three runs do not separate the builds. In an earlier series, `e1cfccf`, which has none of these changes, passed 0 of 6. At saturation on 8 cores, the same runs took 4.24, 4.43 and 4.52 CPU-s per million events before, and 3.98, 4.82 and 5.32 after.
Urgent appends are not the cause of that spread: five alternating runs took 4.75 (4.32-5.30) without them and 4.54 (4.42-5.04) with them.

On 12 cores, 9 of 14 runs of the final build passed ([refusals.md](refusals.md#short-runs-on-one-busy-vm)), against 4 of 7 before. Before the last three changes, one run of each ingest scenario passed
`in-quota`, `over-quota` and `ingest-weights`, missed `awkward` by freshness alone (5.1 s), and missed `many-noisy` with 53 ms and quotas 24% short.

### Still open

- A gateway's collection takes 50-120 ms on a busy machine with 1,000 waiting requests, and comes every 9-16 s. Most of its allocations are those of net/http and of contexts.
  In `awkward` it comes every 2 s. A traced run of that passed (29 → 30 ms), and 11 of its 12 slow intervals had a collection or followed one.
- The first 300 ms of a scan or of a large cold dashboard take three to five cores and 250,000 page faults/s.
- A change of one tenant or key still makes every node write all of them.

## Figures of the second pass

### On an idle machine

One run each of `16f5c46` on a 32-core VM that ran nothing else: 12 cores for the cluster and 8 for the driver, a disk, a measured peak of 2.2-2.6 million events/s, and default flags
except `--scan-events 3000000`. The figures are the neighbors' p99 in ms, calm → noisy. No quiet tenant got a 429 or a failure, and every freshness target was met.

| scenario | ingest | panels | result |
|---|---|---|---|
| `over-quota` | 32 → 37 | 112 → 119 | Pass |
| `in-quota` | 31 → **45** | 119 → 119 | **Miss.** The spike got 21% of the peak, and its own requests waited 7 s at the median |
| `scan` | 31 → 32 | 110 → 115 | Pass |
| `awkward` | 30 → 39 | 127 → 126 | **Miss**, by under 0.1 ms for the largest tenants |
| `many-noisy` | 32 → **56** | 121 → 143 | **Miss.** The tenants over their quotas also got rates 19-20% off them |
| `ingest-weights` | 29 → 37 | 105 → 128 | Pass, with shares within 2% |
| `query-weights` | 33 → 34 | 108 → 108 | Pass, with shares within 7% |

### Ingest

The neighbors' ingest p99 in ms, calm → noisy, in every run; **bold** is a run that missed any target. No quiet tenant got a 429 or a failure, shares of `ingest-weights` were within
3% on 6 and 11 cores, and every spike inside its quota was accepted at the first try. The gateways make such a spike wait, though: it got 10-30% of the peak.

6 cores and a disk, the driver on 2 more, seven VMs, a measured peak of 0.8-1.7 million events/s, and `--tenants 1000 --duration 20s --warmup 5s --ramp 5s --scan-events 3000000 --recovery 1s`:

| scenario | passed | runs |
|---|---|---|
| `over-quota` | 7 of 9 | 27 → 30, 28 → 33, 29 → 32, 30 → 37, 32 → 29, 34 → 32, 38 → 41, **29 → 32** (panels), **33 → 41** (12% off its quota) |
| `in-quota` | 6 of 7 | 28 → 31, 29 → 34, 31 → 36, 31 → 37, 38 → 39, 97 → 54, **28 → 30** (panels) |
| `many-noisy` | 3 of 8 | 27 → 32, 28 → 30, 30 → 32, **32 → 42, 32 → 43, 31 → 44, 40 → 62, 36 → 73** (four also 16-54% off their quotas) |
| `ingest-weights` | 3 of 9 | 28 → 32, 30 → 34, 31 → 37, **32 → 40, 29 → 43, 40 → 56, 39 → 63, 43 → 64, 31 → 86** |
| `awkward` | 1 of 8 | 26 → 36, **26 → 40, 32 → 42, 30 → 49, 31 → 51, 31 → 56, 34 → 85, 47 → 89** |

Freshness missed once, at 5.3 s. Without a noisy tenant (`in-quota --spike-rate 40000`), 10 of 10 runs passed on a slightly earlier build.

| scenario | 11 cores, tmpfs, the same flags, a peak of 1.3-2.5 million | 32 cores shared with the driver, a disk |
|---|---|---|
| `over-quota` | **39 → 57** | 38 → 26 |
| `in-quota` | 28 → 32 | **142 → 1,044**; 2,635 → 59, which shows nothing |
| `many-noisy` | 29 → 32 | **52 → 70** (11-13% off the quotas) |
| `ingest-weights` | **28 → 34** (panels, and the others' 40) | **31 → 128** |
| `awkward` | **30 → 40, 27 → 44** | **32 → 830** |

The runs on 32 cores have `--peak-rate 4000000 --duration 15s --warmup 5s --ramp 3s --scan-events 1000000 --recovery 1s`, and a build with tracing and without the final check of
stored requests. The measured peak there is 3.4-5.4 million. In the four that missed, the host took 1.5-6 cores during the noisy phase.

| cause of misses | effect |
|---|---|
| On 32 cores, one virtual disk takes three queue replicas and the objects: 490 MB/s when calm, and 600-900 beside a spike | Group commits take 20-180 ms, and pacing reacts after the backlog has formed |
| On 6-11 cores, a dashboard, a flush or a compaction saturates the CPUs that the noisy tenant has nearly filled | Slow periods of 100-300 ms, and noisy tenants get less than their quotas |
| A tenant opens 1,500 connections at once | Requests wait 50-100 ms once, mostly inside the driver. Accepting is not scheduled |
| Requests of 25 MB make a gateway collect garbage every second or two | Decodes wait 20-60 ms |

### Queries

On builds shortly before the last changes to the gateways, with a disk:

| scenario | passed on 6 cores | 32 cores: neighbors' panel p99 in ms |
|---|---|---|
| `scan` | 4 of 7 | 110 → 100 |
| `scan --calm-dashboards 2000` | 2 of 7; two ended when the driver ran out of file descriptors | 109 → 101, 101 → 105 |
| `query-weights` | 0 of 7, and 3 of 7 with `--scan-events 300000` | **113 → 191**, with shares within 1% |

The runs on 6 cores have `--duration 20s --warmup 11s --ramp 5s --scan-events 3000000`. Shares were within 10% only in the three where weight 1 finished 90 scans or more.
Those on 32 have `--duration 12s --warmup 11s --ramp 3s --tenants 2000 --peak-rate 3000000` and 3-6 million `--scan-events`.
