# A first load that ends

## Problem

At [a quarter of the full size](quarter-size.md), the first load of the longest dashboards had not ended after 26 minutes. The workers scanned 4.5 rows for each stored one, and 3.7 fills a second failed.
The guess was that gateways moved tenants between coordinators. That was one of three causes, and the largest in the reproduction. Another grows with the size of a tenant.

## Reproduction

    GOMAXPROCS=3 ZORVANE_TOKEN_INDEX=false zorvane dev --gateways 3 --query-workers 4 --writers 1 --object-stores 1
    zorvane bench --tenants 40 --dashboards 40 --rate 40000 --windows mixed --late-fraction 0.002 --history-events 20000000 \
        --query-timeout 30s --duration 150s --report-interval 10s --no-compact

The cluster and the driver shared 5 CPUs of a busy machine, and the history is 1.3 billion events. An `htb` class of 1,600 Mbit/s carried the object store's replies and all calls to workers, so probes queued behind reads.
The builds alternated, two runs each, and the first of *after* had the old read window. The last three columns each lack one change of *after*, and are **one run** each. The driver checked every answer in the first run of *before* and of *after*; the others were stopped before its report.

| | before (`09b9c91d`) | after | with the timeout of a step | without groups | without redirects, and with repeated tasks |
|---|---|---|---|---|---|
| End of the first load, s | over 150, over 150 | about 100, 110 | 103 | 112 | over 150 |
| Rows scanned per stored row, by then | 2.46, 2.27 | **1.18, 1.23** | 1.21 | 1.52 | 1.96 |
| GB read | 27.8, 28.2 | 18.3, 19.3 | 18.8 | 20.2 | 28.2 |
| Worker CPU, s | 347, 320 | 217, 255 | 223 | 241 | 334 |
| Fills that ended | 413, 438 | 326, 341 | 339 | 323 | 387 |
| Cancelled | 74, 61 | 53, 142 | 47 | 76 | 37 |
| Failed | 40, 41 | **0, 0** | 4 | 0 | 0 |

Rows include refreshes and background divisions. After the change, the cancelled fills match the redirects (54 and 142), which end a fill before its next scan.
**With a history of 0.7 billion events in smaller files, one pair of runs gained little:** 87 against 83 s, and 1.40 against 1.33 rows per row. Most tables there fit in one step.

## Causes and decisions

**A step had the tenant's query timeout, which included its wait in the queue.** All 81 failed fills of *before* had that cause. The reproduction's steps are small, so removing the timeout gains no time there. A step takes all files that end at the same time, so by calculation one day of the largest
7-day dashboard at a quarter of the size was one step of 1.4 billion rows. It could not end in 100 s on its share, and the next attempt started it again. A step now has no timeout: its queries have one, and a fill ends a minute after the last of them.
Cutting such files by time was rejected on paper. Each cut repeats a row group of every file, and those files have six.

**A panel that missed the first step never shared a scan again,** since its steps had other bounds. Fills of one range now form a group, which takes the latest of the starts that its members propose. So the late one catches up while the others wait.

| option | outcome |
|---|---|
| A longer delay before the first step | Slows every first load, and a failed step or a slow index search still splits the panels |
| The late panel joins at the others' position, and fills the newest times last | Nobody waits, but its partial result stays at its first step. Not built |
| All fills of a table go newest first | A stream of new queries starves an old fill. Not built |
| **A group admits a member while the rows to catch up, in all, are fewer than those that remain** | Built. New members at most double a fill's work |

**A fallback coordinator repeated the fill.** It now refuses over a million rows while the tenant's first worker answers its own probe, and the gateway then waits for that worker whatever its health.
So two nodes must find a worker silent, or the gateway for 5 s, before long work moves. Refreshes still move after 125 ms, since a checkpoint makes them cheap.
A proxy in the fallback would have needed its own progress, cancellation and billing. A late probe also no longer repeats the tasks of a fill.

## The read window

This controller [was later replaced](read-window.md).

The window of reads in flight stayed near its minimum even on loopback. A round of its controller could end after one read, whose latency then became a baseline that no mean reached. A round now has 64 reads.
This is one dashboard over 310 million rows on one worker, with the `s3` profile and alternating builds.

| | before | after |
|---|---|---|
| First load, s | 12.4, 10.0 | 9.8, 9.1, 8.6 |
| Median window, MB | 14, 14 | 23, 27, 28 |
| On a link of 1,600 Mbit/s: s; MB | 19.8; 14 | 20.8; 14 |

Without any window it took 8.7 s. The latency of other tenants beside the larger window was not measured.

## Bytes

The eight panels need 8.3 bytes a row, and read 10.8, since one read covers gaps of up to 256 KiB between columns. Gaps of 64 KiB gave 8.7 bytes, but 94% more requests and 10% more worker CPU, and 16 KiB gave 8.5.
S3 charges for requests and not for bytes within a region, so the gap stays. The 5.4 bytes a row of the large run were probably those of panels that scanned alone.
At 220 MB/s a worker, 74 billion rows therefore take six workers about 10 minutes, and the network bounds them before the CPU does.

## First progress

For a dashboard over 1.2 billion rows on one idle worker, every panel had a line of progress after 0.5 s, finished rows after 0.9 s and a partial result after 1.7 s. The load took 38 s, and scanned each row 1.00 times.
In the 13 loads of 310 million rows above, the first partial results took 1.2 to 2.1 s. It was not measured beside other first loads, whose first steps share the queue.

## CPU of a refresh

The aim was half of 67 ms for a refresh of 8 panels with unaligned starts, at 2,100 events a second for each dashboard. **It is missed.** With 36 dashboards at 75,000 events/s on three workers, seven warm periods of 10 s took
58 to 161 ms, with a median of 83. That is one run, at a quarter of the original's dashboards, and includes the idle cost, a profiler, and 11 queries a second of the freshness probes.
The profile has no peak: scans are 24%, whose rows are probably mostly the row groups that the largest tenant's start cuts in each of its links, merges 11% and requests to the store 7%. The rest is calls, listings and the runtime.

## What remains

- A late panel repeats the steps that it missed, which is all of a table below 8 million rows. A smaller first step would bound that.
- A worker's loss discards its running steps, and a step over many overlapping files can take minutes.
- A scan or an ID search gets one tenant's share beside the fills, which is small while hundreds of tenants load. That was not measured here.
