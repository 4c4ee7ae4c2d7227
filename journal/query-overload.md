# Dashboards beside scans, without a pacer

## Problem

With the pacer gone, workers had only fair queueing by tenant. Quiet panels missed their gate of 1 s beside one scanning tenant and beside 200.

All runs here are on 13 VMs of shared hosts: four workers of 4 cores, one object store with the `s3` profile, 250,000 events/s and 448 dashboards.
Their network is a tunnel that uses the VMs' own cores and carried about 350 MB/s, so it saturates sooner than a real one. Figures are panel p99 in ms,
calm → noisy, from **one run each**; a calm p99 varies by about 30 ms. [The last section](#runs-on-13-vms) has the repeated runs of the result.

## One tenant, 32 scans

I expected a shortage of CPU, and built the classes first. But the workers used 4.7 of 16 cores. The scanner's coordinator had received 17.5 GB of
groups, and the other workers had retransmitted 65,000 segments. Panels waited in that one worker's network.

| build | neighbors | largest | others | scans per noisy second |
|---|---|---|---|---|
| Fair queueing by tenant | 123 → 823 | 203 → 2,007 | 118 → 139 | 10.0 |
| Classes and a queue of row groups | 116 → 412 | 173 → 1,010 | 121 → 166 | 10.1 |
| Also two transfers at once, with a window of 256 KiB | 107 → 133 | 181 → 236 | 118 → 118 | 12.6 |
| That build, with scans that bypass the caches | 136 → 373 | 196 → 729 | 128 → 214 | 10.2 |
| Also a controlled read window | 116 → 172 | 231 → 309 | 123 → 166 | 9.1 |
| A fixed read window of 8 MiB instead | 147 → 251 | 197 → 252 | 123 → 210 | 10.0 |

The last two rows do not differ by more than the noise. The controlled window was kept because a fixed one caps a worker at about 200 MB/s whatever
its network is. Its growth on a faster network was not measured.

The repeated runs allowed 4 s of recovery, but their longest scans took 15-19 s, against 12 s before these changes. Those ran into the calm blocks, where the workers used 1.2-1.8 cores
in place of 0.6, so the ratios are too low. The scenario now reports such scans. Transfers take turns in order of arrival and not by a query's rank, which may be why they take longer.

## 200 tenants, 4 scans each

The first noisy block decides the p99, because it reads everything from the object store and grows the heap.

| build | pairs | neighbors | largest | others | a worker's live heap |
|---|---|---|---|---|---|
| Fair queueing by tenant | 5 | 109 → 1,462 | 153 → 3,324 | 118 → 1,176 | |
| Classes, transfers and the queue of row groups | 3 | 105 → 1,521 | 277 → 3,358 | 114 → 1,967 | 4.8 GB |
| Also the read window | 1 | 111 → 807 | 223 → 3,180 | 123 → 3,782 | |
| The same without the queue of row groups | 1 | 101 → 412 | 157 → 548 | 114 → 492 | 4.0 GB |
| A queue of scans at the coordinator instead | 5 | 123 → 186 | 181 → 370 | 128 → 156 | 2.0 GB in the last block |

The last row has two other changes, so the queue's own gain is unknown: calls between nodes became multiplexed, and the driver's scans stopped taking the
quiet tenants' connections. The classes were not measured alone either.

**The queue of row groups failed** ([experiments/row_group_queue.go.txt](experiments/row_group_queue.go.txt)). I chose that unit because it is short, so that nothing
holds a permit for long. But all 800 queries still started, sent their tasks and kept their groups, and every small query that was no refresh queued behind them.
A queue of whole scans needs two rules instead: a permit expires, and only a tenant's first four scans take one.

Shares by weight were within 1% in one run of `query-weights` on a development cluster.

**Separate workers for scans** were not built. They would idle a fixed part of the cluster, and the gate held without them.

## A lossy worker, and a cut-off gateway

A worker that answered any call stayed healthy and was not probed, so 10% loss and 100 ms of delay took the panel p99 from 160 to 1,350 ms. Now three slow probes
within 10 s exclude it. By calculation, a mean of round trips would flap under loss without delay, and the longest round trip would move a worker's tenants to cold caches after one pause.

A gateway that reached no worker waited 5-9 s per query. Failing once all probes time out would also fail every query after a stall of the machine. A TCP connection tells the two
apart, because the kernel accepts one for a paused process.

## Tenant changes and tails

Three runs each on one development cluster, first the new build and then the release.

| case | release | now |
|---|---|---|
| Ten new keys among 40,000 tenants: CPU seconds beyond idle | 54-56 | 0.0-0.6 |
| Bytes written | 3.6 GB | 11-13 MB |
| 500 equal tails that poll together for 18 s: polls that got 429, of 9,000 | 302-608 | 0 |
| The workers' CPU seconds | 3.2-3.4 | 2.1-2.3 |
| All CPU seconds | 8.4-8.6 | 8.0-8.4 |

The cached view now has a log. An update file with all changes since the base file would cost the square root of the tenant count per change.

Equal tails have different cursors, so results are shared by their set of files. Each poll still has its own listing, which is most of what it costs. A shared snapshot, renewed
twice a second, would save that, but a tail could then lack an event that an earlier query had returned.

## Processor scaling

`GOMAXPROCS` no longer follows the load. That read `/proc/stat`, which is wrong in a container. It had [saved a gateway a quarter of its CPU](ingest-speed.md) on a machine that was 70% idle.
On these 2-core gateways, which were less idle, the calm load took 0.94-1.02 cores with it and 0.91-1.06 without.

## Open

- One tenant's scans are merged by one coordinator, so scans with millions of groups use about a third of four workers.
- A result that waits for its transfer is not charged to the memory of the worker that holds it.
- Admitted scans that need more CPU than there is still end in `query_timeout`.
- After the deletion of a tenant, a gateway still checks all of its active tenants, at most once a second.

## The resulting rules

A dashboard's refresh is *interactive* for its first 500 ms of CPU on a worker, and every other query is *elastic*. Each
class of a tenant is a flow in the worker's fair queues, and the interactive one has 64 times the `weight`.

| resource | amount | rule |
|---|---|---|
| Scans: elastic queries over 20,000 rows, except lookups and pages by time | 16-128 per coordinator | The overload controller, on the waits of elastic work. Only a tenant's first four count, for up to 5 s each. The excess waits, or gets 429 `query_scan_queue_full` |
| CPU | `--cpu-slots` | Fair slots, in slices of about 1 ms. Compiling and merging count. No slot is held during a read |
| Object reads | 512 at once, 192 for one tenant | Fair queueing. Elastic reads also share a window of at least 3 MiB per CPU slot, which the overload controller moves by their latency |
| Partial results over 256 KiB | 2 transfers per coordinator | Fair queueing by bytes. Refreshes are exempt |
| Row groups in progress | 12 per CPU slot for each tenant, from 32 to 128 | A tenant's refreshes have another 128 |
| Memory | `--query-memory-mib` | The last quarter is only for tenants that use at most 1/32 of it |
| Caches | `--cache-mib` | Eviction takes from the tenant with the most bytes per `weight`, and first the entries that were never hit |

## Runs on 13 VMs

    zorvane bench --scenario NAME --tenants 2000 --peak-rate 500000 --calm-dashboards 400 --duration 8s --query-timeout 30s

These were taken before the fixes of 0.2.0 and later ones. Three runs each on 13 VMs with shared hosts and a tunnelled network, among them four workers of 4 cores, with the `s3` profile. The rate was set, not
measured as half of the capacity. `many-scans` had `--scan-events 30000000`. Every gate held in every run, and no scan failed.

| scenario | tenants | panel p99 beside the scans, ms | ratio to calm | the scans' share of the workers' spare CPU | their median |
|---|---|---|---|---|---|
| `scan` | neighbors | 159; 159; 172 | 1.11 (0.69-1.79); 0.93 (0.56-1.55); 1.28 (0.66-2.48) | 24-29% | 2.5-4.2 s |
| | largest | 210; 155; 148 | 1.11 (0.52-2.34); 0.49 (0.29-0.82); 0.71 (0.50-1.02) | | |
| | others | 136; 125; 138 | 1.12 (0.94-1.32); 0.95 (0.72-1.26); 1.01 (0.86-1.20) | | |
| `many-scans` | neighbors | 186; 202; 141 | 1.13 (0.56-2.29); 1.24 (0.92-1.67); 1.08 (0.75-1.55) | 54-57% | 0.8 s |
| | largest | 370; 218; 222 | 1.44 (0.80-2.59); 1.08 (0.50-2.34); 1.31 (0.72-2.38) | | |
| | others | 156; 159; 156 | 1.18 (0.97-1.43); 1.20 (1.06-1.36); 1.16 (0.93-1.46) | | |

The *neighbors* have the first scanner's coordinator. Calm over calm was 0.77-1.17. **The ratios of `scan` are too low**, because its last scans ran into the calm blocks. Against an
undisturbed p99 of 123 ms its neighbors have 1.3-1.4, which misses the target.

| fault, one run each | result |
|---|---|
| One worker loses 10% of its packets and delays them by 100 ms | Panel p99 127 ms over a minute, and 403 ms in the 5 s in which that began |
| A gateway is cut off | Queries get 503 within 0.9 s at first, and then at once |
