# The read window, hedges and the cost of a read

## Problem

At [a quarter of the size](quarter-size.md), a worker's window of elastic reads was at its minimum in 73% of the samples, with hundreds of reads waiting. Workers read 150-185 MB/s on links that gave plain TCP 330-490.
10-16% of the reads were hedged, and a scan that reported 5.4 GB read 12.9.

On one machine, with a shaped link and the `s3` profile, the window reached 85% of the link. That left a question for several machines: what holds it down there, and which bound fills their links without slowing panels?
Two workers and six stores were the smallest cluster with calls between workers and enough stores.

| setup | what it is |
|---|---|
| *Machines* | Two workers of 5 cores and six stores of 2, on shared hosts. The network is a tunnel that took 1.3-1.4 of a worker's cores. A scan has 1.17 billion rows |
| *32 idle cores* | [measure_read_window.py](experiments/measure_read_window.py): one worker of 5 cores and one store, whose replies pass an `htb` class. A scan has 310 million rows |
| *Pauses* | Each store is stopped for 12% of the time, 60 ms on average, as a busy host does |
| *Beside* | Three scans of two tenants repeat, beside 100 dashboards and an uncached query of two reads |

*Before* is `6fd2862d`. *After* has only this entry's changes. No scan's count changed and the driver reported no violation in any run.

## The cause

The controller compared each round's mean latency with the lowest recent one, and up to halved the window if it was 20 ms higher. It regained an eighth in a round. So one slow round in seven kept it at the minimum, whatever had made that round slow.
The minimum of 12.6 MB, at 128 KiB of overhead for each read of 270-800 KB and 50 ms a read, is 170-220 MB/s. The latency had not been high.

| machines, one or two runs each | window, MB | MB/s a worker, beside | panel p50/p99, ms |
|---|---|---|---|
| No scans | | | 50/111 |
| Before | 19-23 | 242-286 | 62-70/155-176 |
| No window | | 304-369 | 96-107/326-532 |
| With pauses: no scans | | | 57/183 |
| With pauses: the old controller | 14 | **199** | 63-68/176-220 |

So pauses reproduce the miss, and a window is still needed. On a link of 800 Mbit/s, panels took 669/1,527 ms without one and 81/209 with it, in one run on a shared machine.

## Designs

| design | outcome |
|---|---|
| No window, or one that follows from memory | The rows above. The 192 reads of one tenant are already a queue of half a second on the slow link |
| Connections by class | Not built. Each read has its own connection, and the queue is in the link that they share |
| Peak throughput times a fixed 50 ms, with no latency signal ([patch](experiments/read-window-by-throughput.patch)) | As good as the next under the `s3` profile: 270 MB/s and 85/233-250 ms on the machines, with pauses. But the constant is a guess about the store. In the simulation below it used **9%** of the link with a store of 120 ms, and queued for 49 ms with one of 1 ms |
| Peak throughput times the lowest latency plus 20 ms | 306 MB/s and 102-117/277-334 ms on the machines, with pauses |
| The same with a margin of a third, and at least 10 ms | Scans twice as fast on the machines, and slower panels: see below |
| A margin of an eighth, and at least 4 ms | Panels as before, but the window hardly grew: a lone scan took 2.6-3.1 s, against 2.4-3.2 before |
| **That margin, and probe rounds of 1.5 times the size** | Chosen. The margin no longer has to make the window grow |

Both inputs are the best of the last 25-50 rounds, so a slow round changes nothing. A store that is always slow raises the lowest latency, and the window with it. Two rounds in 25 have half the size, or that latency would include the window's own queue.
While no refresh has read for 15 s, every round is a probe. `TestReadWindowFillsTheLinkWithAShortQueue` simulates a minute of each case:

| link, and the store's median | use of the link, %: margin of a third | chosen | mean queue, ms: margin of a third | chosen |
|---|---|---|---|---|
| 100 MB/s, 25 ms | 100 | 100 | 36 | 28 |
| 1 GB/s, 25 ms | 97 | 95 | 11 | 5 |
| The same, and four times as slow for a fifth of each second | 86 | 82 | 17 | 8 |
| 1 GB/s, 1 ms | 100 | 98 | 12 | 5 |
| 400 MB/s, 120 ms | 95 | 92 | 40 | 22 |

## Result

32 idle cores with pauses, three alternating runs, before → after. Figures are medians, and a panel's p99 is that of 10 s. *Tunnel* adds two processes that use 4 CPU-s per GB on the worker's cores.

| link, Mbit/s | lone scan of two columns, s | of a substring, s | the first of those beside, s | panel p50, ms | panel p99, ms | the scanning tenant's small query, p50 ms | another tenant's |
|---|---|---|---|---|---|---|---|
| 800 | 7.4 → 7.0 | | 16.6 → 15.7 | 86 → 75 | 276 (268-291) → 275 (223-276) | 1,674 → 125 | 131 → 122 |
| 3,200 | 2.4 → 2.2 | 6.9 → 5.4 | 5.4 → 4.5 | 55 → 59 | 208 (172-247) → **264** (240-303) | 509 → 83 | 77 → 85 |
| 3,200, tunnel | 2.5 → 2.1 | 6.9 → 5.5 | 5.3 → 4.5 | 57 → 59 | 217 (193-270) → 228 (183-265) | 492 → 85 | 74 → 82 |
| Unlimited | 1.9 → 1.4 | 2.6 → 2.3 | 2.5 → 2.0 | 54 → 54 | 249 (187-277) → 233 (165-263) | 135 → 77 | 72 → 73 |

The design without a latency signal, in three later runs: 7.1 s and panels of 80/285 ms on 800 Mbit/s; 2.1 and 5.2 s and 65/240 ms on 3,200; 1.3 and 2.4 s and 55/200 ms without a limit.

The limits of the link of 3,200 Mbit/s are 1.6 and 5.0 s, without pauses. The machines ran only the margin of a third, with pauses, in three alternating runs:

| | before | after |
|---|---|---|
| Lone scan of two columns, s | 7.4-8.9 | 3.3-5.7 |
| The same beside, s | 14.8-17.3 | 7.3-10.5 |
| The scanning tenant's small query, p50 ms | 825-930 | 122-124 |
| Panel p50; p99, ms | 64-70; 173-201 | **90-111; 254-272** |

## What panels wait for

The old window kept panels fast by leaving the link half idle. On the machines, a full one added about 4 ms to a round trip and 5-10 ms to a read, and left the workers' cores 15% idle. A panel has several such steps.
With the tunnel on 32 idle cores, three runs each:

| build | panel p50/p99, ms | scan beside, s |
|---|---|---|
| Before | 56/206 | 5.4 |
| Margin of a third | 66/256 | 4.3 |
| That, and fewer CPU slots while threads wait for the kernel ([patch](experiments/cpu-slots-by-run-queue.patch)) | 60/229 | 4.3 |
| Margin of an eighth | 58/197 | 4.5 |

So the margin was the larger part. The patch lost because a process that gives up threads also gives up its share of a busy machine: beside other work, its scans took 5.8-8.1 s in place of 3.8-5.8, in one run.
On the machines, `--cpu-slots 2` in place of 4 gave 69/238 ms for 80/274, in one run each of a later build.

## A tenant's own small queries

The window served one tenant's reads in order of arrival, and each waiting read held one of the tenant's 192 read slots. A small query therefore waited for all of its tenant's scan reads in each round trip, and a refresh for one of them.
Reads now enter the window by rank. Short queries have their own slots and their own flow, so a tenant can have 384 of a worker's 512 reads. With the old controller, that took the query from 442 to 72 ms, in one run on a shared machine.

## Bytes by cause

Counted at the sockets on the machines, for the scan of two columns before: 1.06 GB were needed, **1.41 GB were gaps** between columns that a read covers, and 0.05-0.08 GB were hedges, retries and TLS. No task was repeated.
The guess that hedges explained the bytes was wrong: most losers are cancelled before their first byte.

## Hedges

Each hedge did cost a connection: that scan had 9,600 reads, 1,060-1,460 hedges and 990-1,640 new connections.

My guess was that the estimate of the 95th percentile oscillates, because it fell by 0.5% for each of thousands of fast reads a second. Its step is now divided among the reads in progress.
**That gained little.** A simulation of 192 readers went from 7.6% to 7.1% of hedges, and from 9.5% to 8.6% with a store that has slow periods. Inferred: the rest is above 5% because a cancelled loser gives no sample.
The gain is from a second change: a long query's read waits twice as long, since only a stall matters to it. That gives 0.3% and 0.8% in the simulation, where no read takes over 250 ms although 0.1% never answer.
The scan on the machines then had 29-55 hedges and, with open connections, 22-56 new ones.
Letting a loser finish, to keep its connection, was therefore not built.

A read now goes to its second copy if the first has over twice as many reads in progress. With one store six times as slow, the simulation sends it 26% of the requests in place of 37%, in the same total time. A gain on real stores was not measured.

## CPU of a read

On the machines, the S3 client was 15% of a worker in that scan: 9% TLS and system calls, and 6% the SDK. Checksums were under 2%.

- **The store sent each TLS record of 16 KiB by itself.** It now sends 256 KiB at once. A worker's system calls then returned 30 KB in place of 15, and the scan took 4.5-4.6 s for 4.8-5.7, in two runs each.
- **The SDK builds its middleware for each call.** A range read now uses only its signer. A read of 8 KiB allocates 551 times in place of 928, client and server together. The SDK still parses errors, and repeats a 403, which corrects a wrong clock.

CPU seconds of three lone scans without a limit or pauses, on 32 idle cores. The four builds ran side by side, three times:

| build | worker | store |
|---|---|---|
| All changes | 17.5, 19.3, 18.7 | 3.7, 4.9, 4.6 |
| With the SDK's client | 21.4, 21.4, 19.3 | 4.4, 5.0, 4.7 |
| With a write for each TLS record | 20.7, 20.0, 18.8 | 5.4, 5.4, 5.5 |
| With the old hedges | 19.5, 19.2, 19.1 | 4.2, 5.1, 5.1 |

Only the store's gain from larger writes lies clearly outside the range. The signer's is 3-18% of a worker, and the hedges' is within the noise.

## What remains

- **Panels' p99 beside scans is 56 ms higher on a full link whose only store pauses.** Inferred: after a pause, a whole window of replies arrives at once. Only a priority in the link itself would remove that.
- The chosen margin has not run on the two workers' machines.
- The first scan after a start, or after only small queries, loses about 0.4 s while the window grows.
- The minimum of 3 MiB for each CPU slot is a queue of about 30 ms on a link of 100 MB/s, and more on a slower one.
