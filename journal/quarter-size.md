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
| **The first load collapses.** 4,000 panels each started a scan and a fill | Six workers held up to 370,000 goroutines and 5.7 GB of stacks. Their heaps were at the limit, and collection took 38% of their CPU. They scanned 8-75 million rows a second on 19 cores, and no fill ended in the first 6 minutes. New workers repeated it, with 270,000 goroutines | [Admission of fills, and shared scans](time-slices.md) |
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
