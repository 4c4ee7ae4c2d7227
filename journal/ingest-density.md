# CPU per event on separate machines

## Problem

The full-size cluster took 9.6 CPU-s per million events, and one machine 5.3. The targets were 5 and 3.5, a seventh of VictoriaLogs' CPU, a quarter of it
for requests of 1 and 10 events, and a freshness p99 of 3 s. **Every CPU target was missed, and the total is about 5% above that of `cda77a7` on separate machines.** On one machine the ranges overlap at saturation, and the medians are 8-13% higher at moderate rates. The queue became
a fifth cheaper, and other changes of the same release cost more than that. earlier-figures.md has the figures and the machines.
A [fourth pass](#a-fourth-pass) took about 8% off at moderate rates on one machine, where no difference from `cda77a7` is now established.

## Method

The table of separate machines in [the earlier figures](earlier-figures.md#ingest) compares `4cb123b` with the release `cda77a7`. Two drivers sent the load. Two gateways, a compactor and a query worker had
4 cores each. Four queue nodes, two writers, two object stores and three machines for the other roles had 2 each, on a tunnelled network. In the sparse layout freshness p99 was 2.5 s against 6.7.
Kubernetes logs took 14.3 s per million in one run of 30 s at 300,000 events/s.

Two layouts ran at 1 million events/s on the same 38 cores. *Dense* has 2 gateways, 4 queue nodes and 2 writers. *Sparse* has 6, 12 and 60 processes and about
160 partitions. It stands in for the full size: 48 queue nodes were not run. Single changes have one run of 30 s each. Two runs of one build differed by 25% in the
queue and 6% in total, so no single step below is established. Several of these runs were stopped during their final check, and two gave no result.

## Roofline

µs per event in the dense layout, from 20 s of steady load; the compactor and the object store are from whole runs. The bound is an estimate for this design:
the loops' benchmarks with warm caches, and one encryption and one copy per hop.

| stage | bytes moved per event | bound | measured | profile |
|---|---|---|---|---|
| Decompress and parse | 425 decoded | 0.6 | 1.07 | Branches, as in [ingest-speed.md](ingest-speed.md) |
| Encode the record | | 0.15 | 0.24 | Mostly S2 |
| HTTP, admission, append, scheduler | 37 | 0.25 | 0.78 | Flat |
| Queue | 111 sent, 111 synced | 0.35 | 0.77 | System calls 35%, Raft and the state machine 19%, AES 10%, scheduler 10% |
| Writer | about 100, for two copies | 0.4 | 0.66 | Encoding 29%, merging dictionaries 21%, decoding 19%, upload 13% |
| Compactor | about 50 read and 50 written per pass | 0.8 | 1.1 | zstd 21%, tokens 20% |
| Object store | all of the two rows above | 0.2 | 0.5 | System calls 41%. S3 takes this row |
| Dashboards, catalogs, metastore, claims | | | 0.4 | 0.7 over a whole run, which includes 25 s without load |

The bounds sum to 2.75 without queries, so 3.5 needs every stage near its best case. The dense layout has no large item of wasted work left.
With requests of one event, the handler is 28% of all CPU and decoding 12%. net/http with its sockets takes 20% and the scheduler 19%.
A quarter of the peer's cost is about 100 µs, which those two take alone.

## Each change by itself

| change | measured on | before | after |
|---|---|---|---|
| Many TLS records per system call and per `Read`, over raw system calls | Dense: the queue, s per million | 1.27 | 1.15 |
| | Its system calls in 20 s | 8.8 s | 6.4 s |
| Packed hexadecimal IDs, decimals and times | B/event | 47.1 | 36.9 |
| | Encode and decode on a shared core, ns/event | 564, 235 | 603, 235 |
| Both | Sparse: the queue | 2.66 | 2.31 |
| Recurring triples of queue nodes | Sparse: the queue; ingest p50, ms | 2.31; 30 | 1.80; 18 |
| Reused buffers for joined packs | Share of a writer's profile | 5% | under 0.2% |
| A tenant keeps its shard when only reservations change | Share of a sparse gateway | 2% | not measured |
| Flush every 2 s, not 3 | Dense: freshness p99, s; writers | 4.2; 0.70 | 3.2; 0.70 |
| | Sparse: total | 8.76 | 9.10 |
| CSV numbers without a regular expression | Best ns per row of about 105 bytes | 2,504 | 1,954 |

The sparse steps overstate the gain. In a later pair, without compressed packs, the queue took 1.99 on `cda77a7` and 1.80 now.

**Triples.** Breaking ties by the number of leaderships had mixed the members, so a node's peers grew with the cluster, and each peer's entries caused an fsync.
With a fixed order a node has two peers, or four if the node count is no multiple of three. Zones of unequal size still mix. The price is that a failed node's
leaderships go to those few peers, and that two failures in a triple stop all of its partitions. A tenant's shard therefore prefers three triples.

**CSV** still takes 19-40 ns per byte, so admission and the limits for small requests count each of its bytes eight times.

**Removed:** the answer to net/http's background read, raw system calls on the public sockets ([3% of a gateway together](gateway-cpu.md#wake-ups-per-request)), and the parsing of
S2 elements for the column count. Raw system calls between nodes stay: in three simultaneous pairs at 300,000 events/s the queue took 1.13, 1.18 and 1.22 with them and 1.25, 1.27 and 1.31
without, and the total was lower each time.

## What the release added

| item | CPU-s per million | from |
|---|---|---|
| Metastore and catalogs: [snapshots through etcd, and gRPC](rpc.md), more commits, a fixed `GOMAXPROCS` | 0.19 | Alternating runs; not separated |
| Gateways: a fixed `GOMAXPROCS`, and the removals above | 0.11 | The same |
| Compactors: tokens and learned keys | 0.09 | The same |
| Order columns; lag polling in the catalogs; overload admission | 0.007; 0.003; 0.005 | Profiles. The queue's part of the polling was below their resolution |

## A second pass, on one machine

It did not close the gap. The last table of [the earlier runs](#earlier-runs-on-one-machine) compares its result, `03dd971`, with `cda77a7`. At 300,000 events/s the medians by role differ by
+0.20 in the gateways, +0.19 in the metastore, +0.16 in the compactors and +0.08 in the catalogs, and by at most 0.04 elsewhere.

Before it, both builds ran side by side under `perf` at that rate, on a busy machine where the release kept its `GOMAXPROCS` too. They took 10.06 and 9.44 s per million, and 374 and 338 with 6,000 requests/s of one event.
So I was wrong to suspect the fixed `GOMAXPROCS` first: much of the gap exists without it.

| samples | `cda77a7` | before this pass | of the difference |
|---|---|---|---|
| Metastore and catalogs | 799 | 1,425 | Raft's streams doubled, and the handler of ranges went from 6 to 68. Snapshot reads, freshness cuts and more commits were not separated |
| Compactors | 2,755 | 3,186 | Learning keys 95, token hashes 69 |
| Gateways | 7,485 | 7,883 | gRPC's reader and writer goroutines about 280, the monitor thread 105 |
| Queue | 2,851 | 2,639 | |
| All | 16,226 | 17,553 | |

Four changes followed. These are the samples of each one's own function in one simultaneous pair per load, of about 14,000 in all. The totals fell from 11.78 to 11.62 and from 451 to 446, which is within the noise.

| change | function | 200,000 events/s | 6,000 requests/s of one event |
|---|---|---|---|
| No quota prefetch while the tokens last 5 s. A quiet tenant's second request used to make one, so the gain is once per new or expired lease | Lease calls | 102 to 71 | 197 to 133 |
| A freshness cut makes two linearizable reads, not three | Cuts, in the catalogs | 22 to 15 | 15 to 14 |
| A CPU slot of up to 100 µs is charged by wall time | Reading the thread's time | 35 to 50, where it does not apply | 117 to 96 |
| Raw system calls for gRPC without TLS | The monitor thread | 246 to 242 | 196 to 196 |

Only the first is established. The last gained nothing, probably because the public and etcd sockets still wake that thread. It stays because the queue no longer wraps its own streams.

A `GOMAXPROCS` that follows only the process's own metrics was not built. Its gain needs a single processor, and without the machine's idle time that [doubled the neighbors' p99](pacing.md#what-each-change-gains-by-itself) in two of five spikes.

## A third pass, on one machine

`perf` over every process of `d11051c`, on shared Xeon cores: one run of 20 s per load, with its forced compaction. Shares are of all samples.

| load | CPU-s per million | largest items |
|---|---|---|
| Reference, 400,000 events/s | 8.85 | Merges 17%, parsing 15%, the queue 13%, writing segments 8%, the gateways' scheduler 6%, gzip 5%, the metastore 5%, encoding records 4%. Page faults are 4% over all roles |
| Requests of one event, 10,000/s | 324 | The handler 28%, net/http and its sockets 20%, the queue 16%, the gateways' scheduler 15% |
| Kubernetes, 120,000 events/s | 15.1 | Merges 28% (zstd 12%, tokens 5%), the queue 16%, parsing 9%, gzip 5% |

Variants ran at the same time, once each, on a busy machine. Roles that a change does not touch differed by 4% and more, so no difference in a total is established.

| change | measured on | before | after | kept |
|---|---|---|---|---|
| A linger of 25 ms, not 15 | 250,000 events/s: the queue, s per million; ingest p50 and p99, ms | 1.88; 17, 51 | 1.60; 23, 60 | No. The next pass measured and kept 20 ms |
| | 6,000 requests/s of one event: the queue | 89 | 78 | |
| A cache of API keys, whose searches were 3% of a gateway | The same pair, so with that linger: the gateways | 248 | 241 | In the next pass, although within the noise |
| Vectorized search for uppercase digits | Encoding a record on a shared core, ns/event | 612 | 596 | In the next pass |
| Writes to the queue at multiples of 5 ms; of 10 ms | 200,000 events/s: total | 11.02 | 11.00; 11.01 | No |
| One processor for queue nodes, metastore members and deduplicators | The same: the queue; ingest p99, ms | 1.98; 135 | 1.75; 235 | No |
| No Snappy for a dictionary whose sample does not shrink | Segments of 10,000 rows, ns/event | 877 | 881 | No: hexadecimal dictionaries were already exempt |

## A fourth pass

Profiles of `1b93b4f` and `cda77a7`, taken at the same time at 200,000 events/s, differed most in the metastore and the catalogs (2,732 samples against 1,856) and in the gateways (10,874 against 8,978).
Each commit of a writer caused its own flush of the change log, and each freshness cut still made three reads through Raft, because a range at a given revision is one too.

The changes were measured on an idle 32-core VM, in four alternating runs of 20 s. Each run had four clusters on 8 cores each: two loads, each with a linger of 15 and of 20 ms. The first run
of `1b93b4f` was slow in most roles, on fresh memory. Changes to different roles are separated by role. Cells are the range in CPU-s per million events.

| change | role | 300,000 events/s: before | after | 10,000 requests/s of one event: before | after |
|---|---|---|---|---|---|
| Trims share one flush of the change log per flush interval, and a cut makes one read through Raft. Not separated | Metastore | 0.39-0.48 | 0.34-0.35 | 10.0-11.6 | 8.1-8.7 |
| | Catalogs | 0.18-0.21 | 0.16-0.18 | 5.0-6.1 | 4.6-4.8 |
| A leader proposes appends when their round starts | Queue | 1.10-1.31 | 1.09-1.11, not established | 39.3-44.1 | 34.5-36.3 |
| A linger of 20 ms, not 15, after that | Queue | 1.09-1.11 | 0.94-0.98 | 34.5-36.3 | 31.5-32.5 |
| | Ingest p99, ms | 26 | 31 | 76-194 | 74-153 |
| The cache of API keys, and the search for uppercase digits | Gateways | 3.01-3.34 | 3.00-3.09, not established | 167-189 | 159-166 |
| All | Total | 8.50, 7.02, 6.82, 7.49 | 6.68, 6.40, 6.67, 6.66 | 288, 247, 245, 259 | 236, 235, 231, 230 |

The two lingers had different cores, and at 300,000 events/s the gateways, which it should not affect, were about 2% cheaper beside the longer one. So the totals may overstate the gain by 1%. The shared flush keeps records
in the queue up to 2 s longer. Latency with the longer linger was not measured on separate machines.

The comparison with `cda77a7` had only a busy machine, with a load average of 27-59 on 32 cores and 0.3-1.1 million events/s at saturation. Every pair of ranges overlaps. `cda77a7` lowers its `GOMAXPROCS` on an idle machine, so it
would do better there. By role, the queue is now about a sixth cheaper than in `cda77a7`. The catalogs are dearer, and so are compactors on Kubernetes logs (4.2-4.8 against 2.6-2.7). OTLP over gRPC was not run again, since the driver does not send it.

### Roofline now

µs per event at 300,000 events/s on the idle VM, as the median. The bounds and bytes are the estimates of [the first roofline](#roofline): no format changed.

| role | bytes per event | bound | measured | what is above the bound |
|---|---|---|---|---|
| Gateway | 425 decoded, 37 sent | 1.0 | 3.0 | Decoding is 41% of its profile, and the scheduler with its monitor thread 20% |
| Queue | 111 sent, 111 synced | 0.35 | 0.97 | The scheduler 29%, the WAL's write and sync 13%, writes to peers 10% |
| Writer | 37 read, about 50 written | 0.4 | 0.62 | Decoding 23%, merging dictionaries 16%, Snappy 14% |
| Compactor | about 50 read, 22-50 written | 0.8 | 1.1 | Flat: zstd, decoding, tokens; learning keys 5% |
| Object store | about 150 | 0.2 | 0.2 | |
| Metastore, catalogs, claims, dashboards | | | 0.72 | Fixed per second |
| All | about 1,000 | 2.75 | 6.66 | |

At an assumed 10 GB/s per core, copying those bytes takes 0.1 µs, so bytes are not the limit. The gateway is half of the distance to the bound.

### What the gateway's cost depends on

A temporary build switched variants at run time. One gateway had the variant for 2 s and then the other, which cancels the machine's drift. The figures are the median and range of three such pairs, in % of a gateway's CPU, on a busy machine.

| variant | 8,000 requests/s of one event | 300,000 events/s |
|---|---|---|
| None | -2 (-3 to +1) | +1 (-1 to +5) |
| Each woken request wakes the next, so that a batch of replies wakes no threads | -1 (-1 to -1) | +2 (-5 to +9) |
| Writes to the queue every 9 ms; every 19 ms | -4 (-5 to +8); -3 (-6 to -1) | 0 (-3 to +2); -3 (-9 to -1) |
| An append's context without parent or deadline | +4 (-2 to +4) | |
| No thread CPU time at a slot's start | -2 (-6 to +3) | |
| Raw system calls on the public sockets | 0 (-8 to +1) | 0 (-7 to +2) |
| `GOMAXPROCS` of 4 | -10 (-14 to -9) | -2 (-4 to +1) |
| of 2 | -22 (-27 to -8) | -13 (-14 to -8) |
| of 1 | -39 (-41 to -15) | -22 (-29 to -21) |

Only the number of processors matters, and the second pass was wrong that its gain needs a single one. A limit that follows the load, with a floor of two, is the largest item left. It was not built, because it must first pass the isolation
scenarios on a quiet machine.

Learning keys with one pass over a column, in place of a binary search per sampled row, took 1-3% off small merges and added 1-5% to large ones, in three pairs that each shared a core. It was dropped.

## Earlier runs on one machine

The servers have 8 cores, which the driver shares except at saturation (`--rate 0 --concurrency 256`). `--peer-url` names an empty VictoriaLogs v1.52.2 with default
flags on those cores. It gets the same load after the cluster, and its merges are forced. It keeps one copy and replies before it syncs.

Each cell has the CPU-s per million events of every run that finished, and in parentheses how many times that the peer took. The builds alternated. In all rows but the
first, the host slowed down after one run and later ones timed out in part, so those rows do not rank the builds.

| load | `4cb123b` | `cda77a7` |
|---|---|---|
| Saturated for 8 s, 2.0-2.4 million events/s, no peer | **4.71, 4.26, 4.73** | 5.25, 4.25, 4.39 |
| Saturated, 1.1-2.1 million events/s | 6.19 (4.5), 7.48 (2.5) | 4.81 (4.2), 7.19 (4.7), 8.17 (4.0) |
| 300,000 events/s | 7.42 (2.9) | 6.75 (3.7) |
| `--request-events 10`, 80,000 events/s | 36.3 (1.7) | 33.1 (2.1), 49.7 (2.1) |
| `--request-events 1`, 10,000 events/s | 277 (1.3) | 245 (1.7), 382 (1.7), 377 (1.6) |
| `--shape kubernetes`, 150,000 events/s | 13.6 (1.9) | |

These alternating runs have no peer, and none failed. The three loads ran at once, each on 8 cores of a 32-core VM, with data on tmpfs. **The medians are 8-13% above those of `cda77a7`,** whose first run was slow in every role.

| load | `03dd971` | `cda77a7` |
|---|---|---|
| 300,000 events/s, with the default dashboards and freshness probes | **7.32, 6.72, 7.23** | 9.23, 5.85, 6.38 |
| `--request-events 10`, 80,000 events/s | **32.2, 31.3, 32.9** | 41.7, 29.4, 28.6 |
| `--request-events 1`, 10,000 events/s | **243, 244, 251** | 298, 226, 214 |

## What failed, or was not built

| option | expected | outcome |
|---|---|---|
| `--compress-packs` as the default between machines | Less CPU | 6.69 against 6.35. Writers took 0.99 against 0.74, and the object stores as much. It stays a flag, for traffic |
| Batched TLS records for S3 | 0.1 s per million | PUT 1.9-2.2 ns per byte against 1.7-1.8, and GET equal, on loopback. Dropped |
| A writer quantum of 9 MiB, not 12 | Freshness under 3 s | 3.3 s against 3.1, in one run each on a busy machine. Dropped |
| Fewer rewrites for large tenants | | Merges already copy the full row groups of reference events. Kubernetes logs are encoded again on purpose ([clustering.md](clustering.md)) |
| One claim call per deduplicator, and group commit | | Not built. Deduplicators are 0.3% of the dense total and 1.3% of the sparse one |
| Dictionaries that outlive a request | | Not built. A record could no longer be hedged, dropped or replayed alone |
| Another HTTP server for small requests | Half of a gateway | Not built. That would give about half of the peer's CPU, not a quarter |

I had taken 9.6 for the cost of separate machines. It is that of lightly loaded processes: `cda77a7` takes 5.8 in the dense layout and 8.4 in the sparse one.
