# Kept rows on disk

## Problem

At [a quarter of the size](quarter-size.md), refreshes scanned 43 to 95 rows for each new row. A start that is not aligned cuts a slice at each refresh, and that slice's rows are spread over whole row groups.
The [first kept rows](time-slices.md#kept-rows) shared the slices' memory and covered at most 6 minutes. Two rounds of adjusting their shares had not held.

A new counter gave the causes, for the load under [Result](#result). It counts a shared scan for each panel, as a refresh's statistics do.

| millions of rows in 35 minutes, without the first load | commits | the cut start | divisions | compaction | fallbacks |
|---|---|---|---|---|---|
| Before | 66 | 1,769 | 2,203 | 0 | 0 |
| After | 69 | 0.05 | 266 | 0 | 0 |

So divisions, which no refresh reports, were over half. Both causes are one: a scan kept between nothing and 6 minutes of row groups that span up to half an hour or, in the benchmark's oldest links, a day.

## The bound

Each row is scanned when it arrives. When the start passes it, its time is needed again, so it is scanned a second time unless the whole window's rows are stored. That makes 2.
To reach it, what the second scan finds must be stored until the start has left the row group. With room for a fraction *f* of a row group's span, the ratio is 1 + 1/*f*.
The 8 panels of the benchmark need 8 bytes for each event, so half an hour of 130,000 events/s takes 1.9 GB. A worker's slices have 1 GB for 80 dashboards.

| option | outcome |
|---|---|
| Other shares of the memory | Rejected by that bound |
| Rows in order of time, with differences of times | By calculation 2 of the 8 bytes, for a sort. Only the links' repeated rows would compress much more |
| Rows in the object store | Rejected on paper: two copies and a read move about twice the bytes of a scan, and the links are the limit |
| Rows kept from their commit on | Rejected on paper: it reaches 1, but stores whole windows, and moves that work into each refresh |
| Partial results on the disk too | Rejected on paper: checkpoints, eviction and a failed disk would each leave gaps |
| **Rows on the worker's disk, beside each leaf's partial result** | Built |

## Decisions

**Rows are optional.** A leaf that keeps rows also has its partial result, so a checkpoint, a full file or a failed disk just drops them. The scan computes both.
A range has up to 48 leaves. The start splits a large one into cells of 10 s or more when it arrives, from its rows, and a refresh aggregates one such cell.

**A range ends with its files.** The catalog knows no row groups, and one late event moves a file's oldest time. So a division ends at the newest time of the first files that have 4 million rows, after at least 2 minutes.
It uses only what a dashboard's panels have in common, ends at the roundest time that it may, and starts a second late with the tenant's others. So the panels share the scan, and one that has lost step rejoins them.
A scan for which a query waits keeps an eighth of that. The rows stay for a minute behind the start, for clients whose clocks differ.

**A scan spills after each 8 million rows.** That is below the sharing of scans. Separate jobs would let the panels drift apart, and each would then read the files by itself.

**A full file shortens ranges, and has no threshold.** In the test with a sixth of the needed space, the ratio is 8, and with enough it is 2.0.

**The file is encrypted, with a key for each block, and has no name.** Sets are immutable and shared by zooms, updates and checkpoints, so only the garbage collector knows when a block is free. Its key goes with it, so a deletion has no new place to clean.

**Checkpoints hold 150 s of rows,** up to 48 MiB. A larger tenant scans its start once after the loss of its worker. At 57,000 events/s that refresh took under 0.8 s, in one run.

**The times after a window's end are recorded as empty.** A merge of older and newer commits overlaps the times that the next refresh adds, so once a minute it was scanned whole.
This change alone took the reported rows per new row from 1.6 to 1.0, in one run each.

## Result

    ZORVANE_CACHE_MIB=80 ZORVANE_BLOCK_CACHE_MIB=64 ZORVANE_TOKEN_INDEX=false zorvane dev --gateways 1 --writers 1
    zorvane bench --tenants 30 --dashboards 30 --rate 9000 --windows mixed --late-fraction 0.002 --history-events 3000000 \
        --duration 35m --freshness-probes 0 --no-compact --seed 1

Both builds ran side by side on 8 CPUs of a busy machine, **once**. The driver checked every answer. The new build was profiled meanwhile, and had some unrelated changes to scans.

| from 90 s on | before | after |
|---|---|---|
| Reported rows per new row, in each minute | 31-39, and 3.3 once the 1-hour windows had left the links | 1.0 |
| Rows that the workers scanned, per event | 92 | **2.8** |
| With divisions, over the commits' rows, including the first ranges of the first 90 s | 62 | 4.9 |
| Bytes read | 16.3 GB | 1.7 GB |
| Workers' CPU | 238 s | 170 s |
| Memory of the slices; disk | 31-40 MB; none | 25 MB; 110-170 MB |

On 32 idle cores, the redesign and its parent ran alternately, three times each, with the default caches and `--tenants 4 --dashboards 4 --rate 200000 --duration 60s`. The first load took 50 of those seconds, so only the last row is steady.

| | before | after |
|---|---|---|
| Rows that the workers scanned, with the first load's | 6.1-6.2 billion | 3.6-3.7 billion |
| Workers' CPU | 583-702 s | 564-640 s, which is no measured gain |
| Disk | none | 1.2-1.8 GB |
| In the last 10 s: reported rows per new row; panel p99 | 68-85; 1.4-2.3 s | 1.0-1.1; 0.14-0.31 s |

**Cost.** In a profile, keeping takes about as much CPU as the scan. With 30 small dashboards, the first minute took 73 s of CPU in place of 58, in one run, since it includes the first ranges.

## What was wrong at first

| first version | evidence | change |
|---|---|---|
| Pages of 4 KiB, and up to 2 KiB of rows in each leaf's memory | The rows in memory exceeded a window's limit, which bypassed it: 588 rows per new row in the test with little space | 512 bytes for both. A window that is too large first loses its kept ranges |
| Ranges were planned to the limit at which they are trimmed, and trimmed when a division reserved its space | That dropped the rows just before the division's own, so the ranges oscillated and the panels lost step | Plans use 60% of the file, and only stored rows are trimmed, from 87% on |
| Blocks were freed by cleanups | By reading: a file can be full of garbage while the heap is not | Weak pointers, and a collection before a write fails |
| The seeded tests were taken as enough, since they found eight of nine planted faults | An independent test found [three](bugs/widened-leaves-lose-kept-rows.md) [wrong](bugs/kept-range-not-listed.md) [answers](bugs/split-drops-second-leaf.md) within half an hour. The tests' leaves were too small, and their listings took no time | Their fixes, and two checks that turn such a defect into a scan |
| Disk and checkpoints were outside every limit | [Memory](bugs/checkpoint-rows-exceed-memory.md) and [a stalled disk](bugs/stalled-disk-blocks-refreshes.md) | A semaphore and a timeout |

## What stands in the way

One run at a quarter of the size had the first version, on workers whose hosts withheld 23% of their CPU. For about 8 million new rows a second, counted for each panel, these were scanned from minute 2 to 28, besides the fills:

| millions a second | commits | gaps | divisions | compaction |
|---|---|---|---|---|
| First coordinators | 7.9 | 4.0 | 24 | 0.1 |
| Fallback coordinators | 3.5 | 3.1 | none | 0.7 |

That is **5.4 rows per new row**, against a target of 2. The drivers reported 12.7 in the calm period, which misses the gate of 10. Commits and gaps explain about 2 of that, so the rest is probably the fills that still ran.

- Divisions work ahead. The files held 20 GB, or about 20 minutes of all events, when the workers were killed, and 21 GB at the end. So about 40 minutes of events were scanned ahead in a run of 28, and half of them were lost.
  Shorter first ranges would lower that, and raise the steady ratio for row groups that span long times.
- A fallback repeats the commits since the checkpoint, and scans the start of a tenant whose checkpoint has no rows.
- Divisions wait in the queue of fills: 790 did for a minute after the kill. A refresh whose rows have run out keeps the next minutes itself.
- Row groups that span a day are scanned every 2 hours at first, and then at twice the window's age.
- A search for whole events, or an aggregate that reads every field, keeps no rows. A checkpoint is still rewritten whole, for 2% of the workers' CPU.
