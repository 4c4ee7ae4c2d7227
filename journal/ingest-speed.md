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

## Headroom that was left

- **Fewer processors.** A gateway with 3 or 4 in place of 12 used 10-14% less CPU, and a queue node with 1 used 20% less than with 4. Both give up
  the spare processors that protect quiet tenants.
- **Pinning.** A gateway on 4 cores used 13% less, and a queue node on one core 27% less. A pinned node cannot move away from a busy
  core, so it is left to deployments.
- **Fewer wake-ups per request.** net/http starts and stops a goroutine per request to detect a closed connection, and the queue hands
  each reply to a writer goroutine. Removing these needs another HTTP/1 server and non-blocking writes in the queue's event loop.
- **Warm-up.** In a run of 15 s, first token leases cost about 0.1-0.2 s per million, and fresh memory 0.3, or 1 on a new virtual machine.
- **18.5 B/event.** A microsecond `_time` would save 1.2. DuckDB then silently truncates the nanosecond files of a mixed list, unless it is
  given `union_by_name`, so all files keep one type.
- **OTLP JSON** stays slower than NDJSON: every attribute is two nested objects. Loki sends numbers as strings, which are hashed.
