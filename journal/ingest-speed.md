# CPU per ingested event

## Problem

The target is a quarter of VictoriaLogs' CPU per event, side by side, with compaction forced. At 500,000 events/s the baseline took
8.6-13.0 s per million events and the peer 23, while the stages' microbenchmarks added up to about 3. Current figures are in
docs/performance.md.

## Method

AMD EPYC virtual machines without performance counters. One binary alternates between two speeds that differ by 1.7 times, and the
development machine had a load average of 10-300. Three methods gave usable numbers:

- **Loops:** both binaries at once, pinned to one core. They get the same share and the same speed, and equal code agrees within 1-2%.
- **Roles:** two variants in one cluster, such as gateway-0 against gateway-1, under the same traffic. Single runs, so differences
  under 5% are not established.
- **Totals:** alternating runs on a machine that ran nothing else.

## Roofline

µs per event. "Alone" is the best case of each stage's benchmark, with warm caches. "In the cluster" is from `perf` at 500,000 events/s.

| stage | bound | alone | in the cluster, baseline | now |
|---|---|---|---|---|
| Decompress | unpredictable branches, one or two per match; estimated 0.15 | 0.23 | 0.75 | 0.37 |
| Parse | 14.5 values with about 10 unpredictable branches; estimated 0.17 | 0.36 | 0.85 | 0.9 |
| Encode the queue record | S2 over 87 bytes | 0.15 | 0.24 | 0.26 |
| HTTP, admission, append | 50 µs per request with warm caches | 0.2 | 1.4 | 1.5 |
| Replicate | 130 µs per append at high rates | 0.5 | 1.4 | 1.1 |
| Claim | one lookup per request, on two replicas | | 0.07 | 0.04 |
| Decode and write packs | | 0.3 | 0.8 | 0.65 |
| Upload and read back | 4 copies of about 50 bytes, and one fsync | | 0.14 | 0.13 |
| Compact once | flat: zstd, dictionaries, tokens, sorting | 0.7 | 1.4 | 1.0-1.3 |
| Metastore, catalog, query workers | fixed per second | | 0.6 | 0.4 |

The loops run about twice as slowly in the cluster as alone, and they are bound by branches, not by instructions (see the failures).
The rest is per wake-up: a context switch costs 30-90 µs here, because an idle virtual CPU halts and comes back with cold caches. That
is why CPU per event falls by about a third between a lightly loaded cluster and a saturated one.

## Each change by itself

| change | measured on | before | after |
|---|---|---|---|
| DEFLATE from buffer to buffer, with 8-byte refills and block copies | gzip of 250 events, ns/event | 679-740 | 317-321 |
| | gzip of 1 event, µs | 6.2-6.5 | 2.9-3.2 |
| Timer slack of 1 ms, not 50 µs | context switches of a gateway; of a queue node | 60,000; 43,000 | 46,000; 32,000 |
| | their CPU, s | 7.3; 2.9 | 6.9; 2.8 |
| Timer slack of 2 ms on these two roles | their CPU, s, in the same run | 6.9; 2.8 | 6.5; 2.6 |
| Two processors for a development queue node, not four | its CPU, s | 3.55 | 3.19 |
| The cached view reuses its encoded tenants | a deduplicator, s per million | 0.074-0.128 | 0.037-0.042 |
| The writer decodes one record at a time, and segment buffers double | a writer, s per million | 0.92-1.74 | 0.65-0.72 |
| No joined copy of a compacted pack, and `GOGC=25` in compactors | not separated from the buffer pool below | | |
| No zstd for small blocks of high entropy | final merge of 2,500 rows, ns/event on a shared core | 2,863 | 2,787 |
| etcd heartbeats every 200 ms, and lease renewals aligned to the clock | context switches/s of the idle metastore | 848 | 624 |
| Large batches grow by doubling | MiB allocated for six pathological 32 MiB bodies | 342-888 | 278-475 |
| OTLP and Loki: runs of plain pairs, repeated IDs, 19-digit times | protobuf over NDJSON: logs, spans, Loki | 1.17, 1.40, 1.42 | 1.11, 1.17, 1.26 |
| | the same in JSON | 1.70, 2.20, 1.20 | 1.43, 1.73, 1.27 |

The rows for the cached view and the writer come from one comparison of totals, which also included the 1 ms slack.

The idle cluster went from 0.25 cores (one run) to 0.10-0.11.

**Timer slack.** Go's monitor thread polls every 20 µs while a process is active, and a thread that wants to steal work first sleeps
3 µs. With slack both sleep for a millisecond, during which the runtime wakes no other thread, so work is batched. It adds 1-2 ms to
ingest p50. Query workers keep precise timers. The first version did nothing: `AllThreadsSyscall` fails in a binary that is linked with
cgo, which `go build` does by default. So the supervisor also sets the slack that its children inherit.

**`--compress-packs`** is a trade-off, so it is a flag. A 10,000-row segment goes from 43.6 to 25.7 B/event and takes 2.5 times the CPU,
about 0.4 µs more. That pays when storing and reading a byte costs over 25 ns; a local object store costs about 5. With lower thresholds
a 250-row segment went from 77 to 63 B/event for 0.5 µs, which was not kept.

**All together,** three alternating runs on a quiet machine, s per million: 8.6-13.0 to 7.0-7.7 at 500,000 events/s on 32 cores (with DEFLATE,
1 ms of slack, the cached view and the writer), 6.0-9.0 to 5.2-5.3 at 1 million on 8 cores, and 5.2-5.9 to 4.6-4.7 saturated. The peak rose from 1.4 to 1.9 million
events/s. These totals include other work of the same period, such as the roles' scheduling classes.

## What failed

| attempt | expected | measured |
|---|---|---|
| Transparent huge pages for the heap | No page faults, which were 14% of a compactor | 3,000 faults in place of 580,000, but 7.6 s of system time in place of 2.3, in one run. Probably the host supplies these pages lazily |
| Profile-guided optimization | 5% | 0-2% on parsing and merging, 2% slower on DEFLATE |
| Six more remembered transitions per JSON key | 6% of parsing | 0% on the reference, 25% slower on wide events |
| Hashing and comparing strings of up to 32 bytes as masked words | 10% of parsing | 1%, and segment writing 9% slower |
| An SSE2 string scan | 5% of parsing | 2-4%, not worth assembly |
| Tokenizing through bitmaps | 6% of a final merge | 0-3% |
| Huffman coding without match finding, for IDs and packed values | half of zstd's time | The same size and little less time. The cost is in building tables for small blocks |
| A size-class pool for the columns' buffers | half of a compactor's memory | A quarter fewer page faults, with the two changes above, but 4-9% more CPU in writing |
| Raw system calls on the gateway's sockets | 2% of a gateway | Under 2% |
| `GOGC=40` in writers | Fewer page faults | As many: the runtime returns the memory and takes it again |

## Second pass: long runs and moderate rates

All earlier runs were shorter than a minute, so they never merged the minute tier. At 300,000 events/s for 130 s on 8 cores, `abff3c7` took
8.2 and 9.2 s per million on two machines, a ratio of 3.7 on both. Its profile had two large items that are no work on events:

| item | µs per event | cause |
|---|---|---|
| Fresh pages | 1.0: compactor 0.49, object store 0.44, writer 0.05 | The host reclaims the guest's free pages, so a page that is allocated again costs about 20 µs. The runtime returned each job's buffers, and every object passed through the page cache |
| Threads that wake for an idle processor | 0.85: gateway 0.55, queue 0.3 | One request readies about five goroutines, and each may wake a thread |

The cost of fresh pages depends on what the machine ran before: a second run on the same machine often pays none. So these gains are
read from profiles and single runs of 130 s.

| change | measured on | before | after |
|---|---|---|---|
| `GOMAXPROCS` follows the load | one gateway against the other at 300,000 events/s, CPU s | 10.2 | 8.3 |
| | one queue node against the other two | 3.2 and 3.5 | 2.9 |
| Compactors keep the blocks of finished jobs | allocating pages in a compactor, µs per event | 0.40 | 0.27 |
| Forced jobs of 32 MiB, two more jobs than cores, and 32 MiB of reads in flight | a compactor, s per million, on a machine that had run the load before | 1.70 | 1.21-1.26 |
| `O_DIRECT` for the object store's writes and for compactors' reads | the object store, s per million | 0.67-0.72 | 0.24-0.30 |
| | the same in runs of 10 s on a machine whose pages are cheap | 0.09-0.11 | 0.12-0.14 |
| Writers reuse the buffers of packs | a writer, s per million | 0.67-0.74 | 0.68-0.70, not established |
| DEFLATE: entries as structs, fixed table widths, the end of the input outside the loop | gzip of 250 events, ns/event on a shared core | 678 | 587 |
| Token hashes through bitmaps, with a cache of repeated runs | final merge of reference events, ns/event on a shared core | 1,700 | 1,662 |
| | of long messages, µs/event | 52.8 | 46.7 |

**Processors.** The gain comes almost wholly from reaching one processor: two in place of four saved 6%, and one 22-27%, or 42% with requests of
10 events. I expected warmer caches, but decoding took the same time (1.46 against 1.53 µs), and the rest fell from 1.41 to 0.87. The first version reduced
on any machine, up to a utilization of 0.75. At 1 million events/s that raised the p99 of three runs from 41-46 ms to 50-245 ms, and it failed an isolation
scenario, because a stalled thread then stalls the whole process. It now reduces only while 70% of the machine is idle, so a small machine gains nothing
at these rates. With one processor the queue's fsync also held back the round's writes to its peers, so the flusher yields first; that was not measured alone.

**Small forced jobs** mean more swaps. In runs of 10 s the metastore and the catalogs use 0.07 s per million more than before, which was not separated from
the change log of the same period. Such runs on a busy machine are no cheaper than with `abff3c7`.

**All together,** the ratio in runs of 130 s went from 3.7 (two runs) to 3.9, 4.6 and 4.8. The totals alone do not establish that, because the machines' speed
drifted: the release took 6.8-10.9 s per million, and the new build 7.0-9.3. At 400,000 events/s on 32 cores, three alternating runs went from 6.5-10.1 to 5.6-6.7.

### What failed in this pass

| attempt | expected | measured |
|---|---|---|
| Rounds aligned to the wall clock: gateways write every 20 ms, leaders send 3 ms later, and all sync 3 ms after that | Half the rounds at the same latency | 80 fsyncs/s in place of 50, since timers are 0-3 ms late and miss their phase. The queue's context switches rose from 62,000 to 71,000, and neither CPU nor latency fell |
| A gateway on one processor that polls the network only every 5 ms | A third of the gateway | 5% beyond the single processor, for 5-7 ms of latency |
| Timer slack of 4 ms; of 0.5 ms | | No change; a third more context switches |
| Profile-guided optimization, again | 3% | Within 2% either way on the ingest handler and on merges, four more allocations per request, and 4 minutes of CPU for the first build |
| S2 for the dictionaries' text only | Half of S2's 150 ns | 50 ns less, but 53.5 B/event in place of 47.0 in three logs |
| S2 in blocks of 16 KB, whose table fits the first cache | A fifth of it | 5%, and 1 B/event more |
| Skipping the tokens that a sorted entry shares with the previous one | | Nothing beside the cache of runs, so it was removed |

## Third pass: low rates and small requests

Profiles of the cluster on 8 shared cores, by `perf` over all processes:

| gateway, µs per request | 250 events, 100,000 events/s | 250 events, 300,000 | 10 events, 80,000 | 1 event, 10,000 |
|---|---|---|---|---|
| Decompress, parse and encode | 540 | 465 | 60 | 35 |
| Authenticate, admit, append and reply | 240 | 125 | 62 | 61 |
| net/http and its system calls | 250 | 125 | 73 | 69 |
| The queue's connections | 115 | 60 | 10 | 8 |
| The scheduler and its monitor thread | 305 | 135 | 25 | 22 |
| all | 1,490 | 935 | 238 | 204 |

No function of ours has more than 3.4% of the cluster's CPU. The same code is slower the less often it runs: parsing the headers takes 7 µs at 10,000 requests/s, and 25 µs at 400. A quarter of the peer's cost for
a request of one event is 135 µs, and net/http with the scheduler takes 90 of those before the queue's 85. So that ratio is out of reach with this HTTP server.

What could be removed was fresh memory. [compaction.md](compaction.md#how-many-cores-a-compactor-uses) and [writer.md](writer.md#bursts) have those changes.

**All together,** no total moved beyond its range in three alternating runs: 5.68-13.2 to 5.75-5.96 s per million at 400,000 events/s on 32 cores, and 6.91-8.03 to
6.61-8.63 at 300,000 on 8. On 32 cores the compactors fell from 1.21-1.38 to 0.99-1.08, leaving out a run that the host stalled. The ratio at 300,000 events/s was 3.2, 3.8 and 3.9,
below the second pass's, mostly because the peer took 25-31 s where it had taken 34-41.

Between `fb45ffd` and `4f276ec`, a gateway went from 202 to 237 µs per request of one event, and from 230 to 278 µs with ten. These are single runs on one machine.
Development gateways got twice the processors in that range, which [costs that much](gateway-cpu.md#wake-ups-per-request).

### What failed in this pass

One gateway against the other in the same cluster, one run each. The last three rows are on one processor at 150,000 events/s.

| attempt | expected | measured |
|---|---|---|
| Huge pages for the heap, against TLB misses | 10% | 2% |
| A ballast of 8 MiB, so that allocations stay in the cache | 3% | 0% |
| No timer after a write to the queue, until another request waits | One wake-up less per request | 2% more |
| Raw system calls on the sockets and for the thread's CPU time | The monitor thread's 6% | 2% |
| Both, and load probes every 100 ms in place of 20 | | 8%. Not kept: processors would return 200-300 ms after a spike begins |

### Review of the DEFLATE decoder and the block filters

No fault was found by reading or by these runs: 2.4 million inputs of the fuzz test against `compress/flate`; 2.2 million damaged gzip and zlib streams against the standard
library, with one reused decoder and output limits around the exact size; and 2.5 and 0.7 million inputs of the chunk and segment fuzz tests.

## Fourth pass

Two changes were kept: [one Raft step per read](queue.md#one-raft-step-per-read) and [fewer wake-ups per request](gateway-cpu.md#wake-ups-per-request). With requests of
one event the total went from 308, 329 and 335 to 299, 315 and 321 µs, alternating on 8 cores. At 400,000 reference events/s on 32 cores it did not move: 6.10, 6.93 and
6.17 s per million before, 7.18, 6.20 and 5.37 after.

**Long messages** have no defect to remove. At 30,000 events/s a total of 70 µs per event had 23 in the compactors, 17 in the gateways, 13 in the writers, and 12 in
the queue and the metastore, whose cost is mostly fixed. zstd is 43% of a compactor, Snappy and S2 45% of a writer, and S2 and DEFLATE 60% of a gateway's decoding.

| attempt | expected | measured |
|---|---|---|
| Pages of 256 KiB for long distinct strings, in place of 4,096 values, so that zstd's input stays in the cache | A tenth of a merge | 23.2 against 23.9 µs per event, within the noise, and 0.8% more bytes. With 120 KiB: 21.2 µs and 2% more. The limit was kept because reads gain |
| Hashing 64 dictionary entries and loading their slots before any is interned | A third of interning, which is 12% of a writer | 0% on writes and merges of 10,000 rows, 4% on merges of 2,500, in one run on a shared core |

On a new VM, page faults were 13% of the cluster's CPU in a saturated run of 10 s: 7.6 in the compactors, 2.4 in the writers and 1.8 in the object store. The largest
sites are the first use of pooled buffers, so a longer run pays them once.

## Headroom that was left

- **Fewer processors on a busy machine.** It would save a fifth of the gateways and the queue, and give up the spare processors that protect quiet tenants.
- **The queue's rounds** cost about 0.35 cores however little they carry: 100 a second on each node, with a dozen wake-ups each. A longer linger trades latency for it.
- **Pinning.** A gateway on 4 cores used 13% less, and a queue node on one core 27% less. A pinned node cannot move away from a busy
  core, so it is left to deployments.
- **Fewer wake-ups per request.** net/http still starts a goroutine per request to detect a closed connection, and the queue hands
  each reply to a writer goroutine. Removing these needs another HTTP/1 server and non-blocking writes in the queue's event loop.
- **Warm-up.** In a run of 15 s, first token leases cost about 0.1-0.2 s per million, and fresh memory 0.3, or 1 on a new virtual machine.
- **18.5 B/event.** A microsecond `_time` would save 1.2. DuckDB then silently truncates the nanosecond files of a mixed list, unless it is
  given `union_by_name`, so all files keep one type.
- **OTLP JSON** stays slower than NDJSON: every attribute is two nested objects. Loki sends numbers as strings, which are hashed.

## `4f276ec` beside earlier builds

CPU-s per million events of `4f276ec`: median (range) of three runs, each with a new seed, alternating with `e39959a`.

| cores | events/s | seconds | Zorvane | `e39959a` | VictoriaLogs | ratio | ingest p99, ms |
|---|---|---|---|---|---|---|---|
| 8, shared | 100,000 | 70 | **14.4** (7.81-15.7) | 12.0 (8.81-17.3) | 28.0 (21.3-28.8), v1.52.5 | 2.0 (1.8-2.7) | 28 (24-34) |
| 8, shared | 300,000 | 130 | **8.05** (6.61-8.63) | 7.98 (6.91-8.03) | 28.0 (25.0-31.1), v1.52.5, which took only 200,000-241,000/s | 3.8 (3.2-3.9) | 27 (25-36) |
| 32, shared | 400,000 | 12 | **5.80** (5.75-5.96) | 6.40 (5.68-13.2) | 28.0 (26.8-31.0), v1.52.2 | 4.8 (4.7-5.2) | 32 (29-34) |
| 8 | 1.07 million | 10 | **5.37** (5.12-5.67) | | | | 36 (34-54) |
| 8, `fb45ffd` | saturated: 1.94 million | 10 | **4.90** (4.48-5.37) | | 23.7 (17.8-28.0), v1.52.2 | 4.8 (3.98-5.2) | not recorded |
| 4 | saturated: 0.75 million | 15 | **6.13** (3.97-6.40) | 6.58 (4.01-6.92) | 29.3 (22.2-32.3), v1.52.5 | 5.3 (4.6-5.6) | 188 (101-213) |

In the first, second and last row, each run had a VM of its own. At 300,000 events/s the peer exited during one run, whose replacement did not alternate with
`e39959a`. The host stalled during the run of 13.2. No row shows a difference between the two builds beyond their ranges.
In earlier runs, the release `abff3c7` took 10.6 (6.78-10.9), 7.02 (6.48-10.1) and 7.73 (7.23-8.20) in the second, third and last row. The baseline, which is the first
end-to-end commit `811dd5d`, took 5.56 (5.17-5.89) at a saturation of 1.37 million events/s on 8 cores, where VictoriaLogs took 19.2.

The sustained peak:

| server cores | build | million events/s | `e39959a` |
|---|---|---|---|
| 8 | `fb45ffd` | **1.70** (1.65-2.25) | 1.38 (0.92-1.40) |
| 6, three VMs | `4f276ec` | **1.11** (1.05-1.68) | 1.09 (0.74-1.21) |

## The sustained peak

The *sustained peak* counts only what becomes visible in time, while dashboards run. An isolation scenario prints it first:

    zorvane bench --data-dir DIR --scenario in-quota

It is 1.70 (1.65-2.25) million events/s on 8 cores (`fb45ffd`), and 1.11 (1.05-1.68) million on 6 cores of three VMs (`4f276ec`).

## Request sizes and shapes

    zorvane bench --data-dir DIR --dashboards 0 --freshness-probes 0 --duration 15s --rate RATE --request-events N --shape SHAPE --peer-url URL

One run each of `4f276ec` and VictoriaLogs v1.52.5 on 8 shared cores. A row with ranges is the median of three runs of `212960f`. Fixed costs are a large part of every row.

| shape | events per request | events/s | CPU-s per million | VictoriaLogs | ratio | p99, ms | B/event, 4,000 tenants |
|---|---|---|---|---|---|---|---|
| `reference` | 250 | 200,000 | 9.7 | 33.2 | 3.4 | 26 | 36 |
| `reference` | 1,000 | 200,000 | 8.2 | 29.3 | 3.6 | 28 | 29 |
| `reference` | 10,000 | 200,000 | 7.2 | 28.1 | 3.9 | 271 | 24 |
| `shuffled-keys` | 250 | 200,000 | 12.0 | 42.1 | 3.5 | 29 | 36 |
| `mixed-types` | 250 | 200,000 | 11.1 | 36.9 | 3.3 | 28 | 40 |
| `wide-sparse` | 250 | 100,000 | 20.9 | 83.5 | 4.0 | 27 | 71 |
| `unique-keys` | 250 | 100,000 | 22.6 | 139, and it stored 95% of the rows | 6.1 | 29 | 71 |
| `long-messages` | 250 | 30,000 | 97.0 (96.7-99.7) | 211 (201-219) | 2.1 (2.1-2.3) | 36 (35-37) | 686 |
