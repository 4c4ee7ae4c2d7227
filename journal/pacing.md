# Pacing: history, one rate, and the tail of latency

This continues [isolation.md](isolation.md), whose first pacer left most ingest scenarios outside their targets. Figures are the neighbors'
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

## Open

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
