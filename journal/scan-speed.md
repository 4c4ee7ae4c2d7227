# The speed of large scans

At a quarter of the size, a lone scan of two columns and 5.9 billion rows took 21 s on six workers of 5 cores, against a limit of 2.3 s. It reported 5.4 GB and 68 CPU-s, and the workers read 12.9 GB and used 210 CPU-s.
The [read window](read-window.md) caused most of the waiting. This file covers the bytes, the CPU and the division of the work.

Unless a section says otherwise, figures are from 32 idle cores: three workers of 5 cores, six object stores under the `s3` profile, and the main job's archive at half of that size, 3.0 billion rows in links to files of the reference workload.
They are the medians of three runs, with the range in parentheses. [measure_archive.py](experiments/measure_archive.py) repeats them. All builds gave equal answers. The *link* is a token bucket of 1.3 GB/s on loopback, which is the 433 MB/s a worker of the large run.
Loopback has neither TLS nor a tunnel, so a byte costs much less CPU than it did there.

## The bytes are gaps

One machine reproduced the ratio: 4.31 GB for 1.80 needed. I expected guessed tails, footers that were read again and unused read-ahead. There were none: the catalog has each footer's size, each is read once, and only token filters are read ahead.
Nearly all of the excess is one gap. In a row group of 2.65 MB, `service` has 840 bytes and `duration_ms` 117 KB, and 181 KB of other columns lie between them. One read covered gaps of up to 256 KiB.

| largest gap | requests | GB | s, no limit on the link | CPU-s | s, on the link |
|---|---|---|---|---|---|
| 256 KiB | 32,384 | 6.50 | 3.11 (3.04-3.13) | 39.1 | 5.72 (5.72-5.74) |
| 128 KiB | 52,564 | 3.33 | 3.60 (3.54-3.67) | 45.8 | 3.70 (3.63-3.75) |

These ran without the read window. With 64 KiB, one run on a shared machine read 16% less again, with 9% more requests. So neither size wins everywhere, and [an earlier comparison](first-load.md#bytes) had kept the larger because S3 bills requests.

| design | result |
|---|---|
| The smaller gap while reads wait for the window | Built. It split about 55% of the reads, with or without a limit on the link: split reads wait for the tenant's 192 read slots, and no longer for the window. On a link of 300 MB/s, one run each on a shared machine: 7.2 s, against 10.0 and 5.4 for the fixed sizes |
| **The smaller gap while a long query's reads wait for the window or for those slots, unless the store throttles it** | Chosen. 5.6 s in that setup. It does not detect a full link, so it also splits on loopback. It leaves refreshes, short queries and scans that fill no queue as they were, and those make most requests |
| Another order of the chunks | Not built. This table has five columns of 107 to 160 KB, and only two can be next to the small ones |
| A copy of the smallest chunks in the footer | Not built. It would need no further request, but a new format, and larger footers for every lookup |

**The cost:** this scan makes 62% more requests, about $0.016 at a quarter of the size, and a first load 21% more. With bandwidth to spare it takes 16% longer.

## CPU

The profile that gave `scanRowGroups` 26% of the workers' CPU misled us. That function has only the row groups that a file's first goroutine scans. In one profile here it had 16%, and `ScanRowGroup` 60%.

Each row is the build with all three changes, less one. The read window is off.

| build | two columns, s | CPU-s | in slots | a dashboard's first load, s | CPU-s |
|---|---|---|---|---|---|
| Before | 4.36 (4.03-4.47) | 56.0 | 32.0 | 4.14 (3.67-4.82) | 46.5 |
| All three | 3.11 (3.04-3.13) | 39.1 | 19.2 | 3.26 (3.12-3.32) | 37.1 |
| Without the loops | 3.60 (3.58-3.89) | 46.0 | 26.7 | 3.50 (3.41-3.79) | 40.4 |
| Without the buffers | 3.34 (3.34-3.66) | 43.2 | 20.7 | 3.38 (3.20-3.53) | 38.6 |
| With 128 row groups in progress, not 192 | 3.15 (3.08-3.41) | 40.3 | 19.9 | | |

- **Loops.** Rows are sorted by source, so consecutive rows updated one sum or count in memory, and each waited for the last. Runs of one key now stay in registers, in the same order of additions. Absent values are dropped with AVX2.
  `AND` and `OR` combine constant operands, and those of one field, by their dictionaries.
- **Buffers.** The scan allocated 7.9 GB to read 4.3, and now 2.1. Read buffers are pooled. A buffer that two queries have shared is left to the collector, and the cache takes a copy. A row group that waits for its first read holds no arena,
  and verifying a chunk no longer lists all chunks. The tests of the query packages also passed with a pool that cleared each returned buffer.
- **Row groups in progress** made no measurable difference with 4 slots and this latency. With 3 slots on a shared machine, 192 in place of 96 gave 5.4 and 7.1 s against 7.2 and 7.9, which is within its noise. It is kept for stores with a higher latency.

The substring search went from 2.38 to 2.28 s, within the range, and the million groups from 7.53 (7.00-9.18) to 6.61 (6.38-6.70).

Two later changes were measured only by one profile each, on a shared machine. Counting the NULL rows of a large dictionary apart took `CountCodes` from 10% of the million groups to 4%.
A first load of files with 12,000 rows spent 7% in the sorted set of a small distinct count, which is now a hash table. With two buffers that no longer grow for each cell, it went from 180 to 133 ns a row.

Warm refreshes have no peak. For 40 dashboards at 60,000 events/s they took 37 ms each, of which a third was in slots.

## Workers that take turns

On two machines, a lone scan often left one worker idle. The routing avoids a worker for 10 s once 6 of 64 probes are slow, and a scan can itself make them slow. That cause is inferred from the code.
Fills and scans of over 2 GiB now avoid only a worker whose probe has failed. A worker that really is slow must then get less, so each runs 4 to 24 tasks, in proportion to what it has finished. This is a simulation of 2,000 tasks:

| time of a task on each worker | limit | 24 tasks each | by speed |
|---|---|---|---|
| Six times 10 | 3,333 | 3,410 | 3,410 |
| 10, 10, 10, 15, 20, 30 | 4,444 | 4,920 | 4,560 |
| Five times 10, and 100 | 3,922 | 6,100 | 4,400 |

On equal workers there was no tail to remove: in the scan of 3.11 s, 1% of the CPU time was used by 0.06 s, and the three workers ended at 2.88, 2.94 and 2.99 s.
With 120,000 files, 1% was used by 1.7 s of 52, in one run on a busy machine.

## One slow worker held up all fills

That was not enough. In the next large run, the host of one worker withheld 51% of its CPU. It had 1,700 goroutines waiting for slots, while another was 45% idle. A step of a fill has about one task for each worker, so it learns nothing about speeds, and waits for its last task.

A coordinator now sums the running tasks of all its fills by worker, and gives a new one to the worker with the least. That needs no message and no estimate of speed. Moving tasks that have started would repeat their reads, and was not built.
In a simulation of six steps at once, on workers with speeds of 1, 1, 1, 1, 0.77 and 0.48, utilization went from 55% to 100%.

[measure_slow_worker.sh](experiments/measure_slow_worker.sh) loads 100 dashboards on four workers of 4 cores, one of which shares its cores with busy loops. These are millions of rows a second, over 20 s:

| | all workers | the slow one | each other one, in the median run |
|---|---|---|---|
| Before | 66.7 (41.7-68.9) | 15.7 | 16.6-17.2 |
| After | 135.1 (110.1-136.6) | 19.9 | 36.1-39.9 |

Refreshes still go to the worker that caches their files, where they precede fills.

## All changes together

This compares the build before this work with one that also has the new read window and the later changes to refreshes, on 2.9 billion rows.

| | before | after | CPU-s | requests | GB |
|---|---|---|---|---|---|
| Two columns, on the link | 5.95 (5.84-6.12) | 3.36 (3.33-3.47) | 56.8, then 35.9 | 29,208, then 48,590 | 6.31, then 3.27 |
| Two columns, no limit | 4.13 (3.96-4.40) | 3.33 (3.31-3.37) | 53.5, then 36.1 | 29,208, then 48,367 | 6.31, then 3.30 |
| A first load, on the link | 5.14 (5.00-5.19) | 4.50 (4.14-4.65) | 40.0, then 29.9 | 9,090, then 10,998 | 4.91, then 4.68 |

The link alone would take 2.5 s for the scan, and 3.6 s for the first load.

The same runs had short versions of `zorvane bench --queries`, each on 8 cores, with only four warm runs and one cold run of a query. These are geometric means over compacted files, in ms of the cluster's CPU and of wall time:

| queries | warm, before | after | cold, before | after |
|---|---|---|---|---|
| `incident`, Kubernetes | 13.9; 7.5 | 12.8; 7.9 | 104; 163 | 91; 169 |
| `lookup` | 12.0; 6.3 | 5.7; 4.7 | 41; 116 | 40; 144 |
| `reference` | 18.5; 10.6 | **21.1**; 11.5 | 94; 148 | **109; 171** |
| `reference`, `wide-sparse` | 12.6; 9.7 | **19.3**; 13.9 | 55; 130 | 55; 132 |

**The bold figures were worse in all three runs, and their cause is not traced.** A cold query of a few million rows fills the smallest window, and so probably gets the smaller gaps. The `wide-sparse` figure did not repeat with 40 warm runs on a shared machine: 10.3 and 13.1 ms before, 12.5 and 9.8 after. Nor did those of `reference` in two runs of each build on a shared machine, with 15 warm runs: 10.1-10.4 ms of CPU and 138-146 ms cold before, and 9.4-12.5 and 141 after. Over fresh files the ranges overlapped. `operators` did not end within the time allowed, in either build.

## What stands in the way

The two columns now take 6.5 ns a row in slots. Decompression, which no change on the reading side removes, is about a fifth of that. The rest is eight passes over vectors of 131,072 codes, which do not fit the processor's cache together.
Outside the slots a request cost about 0.4 ms, a third of it in the SDK, which [ranged reads now bypass](read-window.md).

- A dashboard reads about 10 bytes a row, mostly `message` and `_time`, and its token is in nearly every block of the text. The link bounds its first load before the CPU does.
- The substring search needs 6.5 bytes a row. For 5.9 billion rows that is 15 s of all six links, so its target of 15 s beside the dashboards is out of reach.
- A file of up to 1 MiB is read whole. Over such files the two columns read 26 bytes a row. Reading their chunks would take three requests in place of one.
