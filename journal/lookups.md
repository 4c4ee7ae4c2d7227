# Lookups and the fixed cost of a statement

## Problem

VictoriaLogs answered "one trace" with 10 ms of CPU and "rare token" with 11; we took 33 and 32. A statement over an empty time range already
cost 7 ms over all processes, and a lookup then decoded one column of a row group and one row of every other.

Figures are CPU ms of all processes of a development cluster, on 10 million reference events, read from the scheduler's accounts.
"Quiet" is an 8-core AMD EPYC VM that ran nothing else. "Shared" is 20 cores of a 32-core one at a load of 15 to 35.

## Where the time went

The empty statement made 70 context switches, and each stood for about 100 µs. Half of that was in the kernel, and half in user code that starts with
cold caches, since an idle virtual processor halts. No function had over 2%. So the cost is the number of processes and threads that wake, and the
amount of code that each touches.

| process | before: ms (switches) | after | what it must do |
|---|---|---|---|
| gateway | 1.3 (11) | 0.7 (5) | serve a request, make a call |
| coordinator | 1.8 (23) | 1.0 (11) | serve a call, compile, make a call |
| catalog | 1.2 (12) | 0.8 (6) | serve a call, make a gRPC call |
| three metastore members | 2.5 (21) | 1.7 (12) | a linearizable read: the leader sends a heartbeat to both followers |
| other workers, for a lookup | 4.9 (50) | 0 | nothing |
| idle roles meanwhile | 0.3 | 0.2 | |

The first column is from the shared machine and the second from the quiet one. **The roofline** of this design is six processes and ten wake-ups. At the
cheapest that we saw, about 0.3 ms for a wake-up with its protocol layers, that is 3 ms a statement and 6 for a trace. The work itself has a floor of about
1 ms for a matching row group: some 50 zstd frames, each with its Huffman table.

## Each change by itself

Quiet machine, the builds in turn on copies of the same data, all runs shown. Each row includes those above it.

| change | empty statement | one trace | rare token | `GET /v1/traces` | substring count |
|---|---|---|---|---|---|
| before | 8.2, 6.8 | 39, 33 | 29, 24 | 33, 29 | 416, 370 |
| 1. Predicates run on encoded blocks; sparse reads | 8.3, 6.7 | 31, 31 | 25, 26 | 27, 28 | 439, 352 |
| 2. Block filters and smaller blocks | 8.2, 7.5, 7.6 | 33, 30, 29 | 19, 24, 16 | 31, 31, 24 | 417, 587, 381 |
| 3. Calls in the caller's goroutine, without Connect | 6.7, 7.3, 6.6 | 28, 28, 23 | 16, 17, 15 | 24, 27, 22 | 414, 594, 383 |
| 4. The probe, fewer hand-offs, the workspace pool, a faster finder, checksums once | 6.0, 7.2, 6.0 | 19, 20, 18 | 12, 13, 11 | 17, 17, 16 | 296, 297, 300 |
| 5. One processor for an idle metastore and catalog; timer slack on workers | 5.5, 5.2, 4.5 | 15, 15, 13 | 11, 9.5, 8.7 | 16, 14, 12 | 278, 312, 286 |
| 6. One snapshot read for both queries of a trace request | 4.8, 4.5, 4.4 | 14, 14, 16 | 9.6, 9.7, 9.5 | 11, 12, 9.9 | 309, 298, 271 |

Rows 1 to 3 understate their gain. They made a scan's workspace smaller than 1 MiB, so it went back to the pool of small ones, and every row group
then allocated a new large one. Page faults took "errors by service" from 49 ms to 200, until row 4 fixed the pool (39 ms).

Measured apart on the shared machine, two runs each unless one is shown:

| change | query | before | after |
|---|---|---|---|
| 1 ms of timer slack on workers (250 µs was kept, to delay short tasks less) | one trace of spans, workers only | 5.8 | 4.5 |
| `GOMAXPROCS=1` for the metastore and the catalog | empty statement | 5.1, 5.0 | 3.5, 3.3 |
| The finder tests three bytes, two of them the rarest | GB/s on messages | 2.2 | 5.3 |
| Matching codes of 1 to 4 bits come from a table per byte | errors by service | 37 | 31 |
| A search also serves a sparse selection of a large chunk | newest 100 with a phrase | 109 | 80 |
| `search()` runs on encoded blocks | count of `search('denied')` | 560, 582 | 247, 246 |
| A `LIMIT` query that names an identifier gets a probe | a trace's newest spans, cold wall ms | 300, 322 | 157, 176 |
| Both | the newest events with `search('6656927')` | 26, 29 | 11, 13 |
| Fields are counted from their levels alone | fields, with a filter | 666, 676 | 247, 246 |

## Decisions

**A second, coarse filter per block.** The filter of a row group cannot say which of its 55 dictionary blocks has a token. Adding the block's number to
its keys would multiply the false positives of row groups, and so the cold reads of a large table, by the number of blocks. A retrieval structure such as a
ribbon filter would do both in about 12 bits, but should take several times as long to build and needs a new format version. A separate Bloom filter of 4 to 6 bits is
enough, because a false positive costs one block. It lies in a page header's extension field, under a block role that earlier builds skip, so they still
read the files. The price is 0.34 B/event and about 2% of a final merge.

**The probe.** The coordinator reads the filters of up to 64 compacted files itself and scans what remains, if that is at most 2 + 1/32 of a file's row groups.
Other files are *deferred* to their workers, which costs them two more round trips when cold. A probe fetches a whole candidate row group at once, so
a cold lookup is three reads in sequence, not four. Probing the writers' files too was a mistake: each ends in a row group without a filter, so all were
deferred, and a cold trace over 90 such files took 589 ms against 341 (one run each).

Probes now serve any number of files, after an index has excluded most: [token-index.md](token-index.md).

**Checksums are verified when bytes are read,** not at each use of the cache, where they were 12% of a lookup's time on the worker.

**No Connect.** The wire format is still that of its unary calls, so builds can be mixed. See [rpc.md](rpc.md).

## What failed, or was not built

- **The first attempt of a routed call in the caller's goroutine** saved about 0.1 ms a call. It gives up the guarantee that a call returns even if its
  attempt ignores cancellation, which the tests of paused workers rely on. Reverted.
- **The load probes of row 5** woke ten processes every 20 ms, and the idle cluster rose to 0.22 cores. They are 100 ms apart in an idle process now.
  The gain of that row applies only while 70% of the machine is idle; on a busier one a trace costs about 3 ms more.
- **A lease on the snapshot** would remove 2.4 ms from a statement that follows another within the lease. It needs every catalog to wait out the lease
  before it shows a new commit, and so rests the promise of monotonic reads on the rates of clocks. It would also gain nothing for a lone lookup.
- **Reading the head from two members without Raft** would save about 0.9 ms, and would be a second consensus protocol on etcd's internals.
- **A cache of decompressed blocks** would only help a lookup of the same ID again.

## What fell short after the first pass

One trace as two statements costs 1.1 to 1.5 times VictoriaLogs' CPU in nine runs of ten, and 0.7 in one during which the VM's host was much faster for
both. Of about 14 ms, 9 are the two statements' fixed cost, of which 5 are the two snapshot reads; about 2 are the idle cluster. The peer is one process and
gets one request. The trace endpoint, which is one request too, gave 0.6 to 1.7 in six runs, with a median of 1.2.
A server loop without `net/http`'s background read might save another 0.5 ms a statement, which would not close the gap.

Dashboards gained nothing that we could measure: 800 panels/s beside 20,000 events/s took 127, 141 and 130 CPU-s per million events before, and 128, 147
and 116 after. We did not profile that run.

Lookups in the writers' files, for the minute until they are compacted, still decompress and search every row group that is not full.

## Second pass: the roofline

A profile of all processes on an 8-core VM gave 110 to 130 µs per context switch, whatever the role. The empty statement made 38: 6 in the gateway, 12 in the
coordinator, 7 in the catalog and 13 in the metastore. The least that the design allows is 9: two each for the first three, and one per member. That is about 1.1 ms.

The host of that VM was shared, and one build took from 0.95 to 4.5 ms for the empty statement within two minutes. So the tables give the switches too, which vary less.
All figures are CPU ms of all processes, with the builds in turn on the same data, and all runs are shown.

## Second pass: each change by itself

| change | measure | before | after |
|---|---|---|---|
| The catalog polls the members | empty statement | 6.5, 5.5, 4.6 | 4.8, 3.5, 2.2 |
| | of that, the metastore | 2.6, 2.2, 1.8 | 1.1, 0.8, 0.5 |
| | one trace | 14.2, 15.2, 12.0 | 10.6, 10.6, 6.2 |
| Filters on demand | rare token, 97 uncompacted files | 71, 74, 76 | 17, 16, 17 |
| | one trace, the same files | 33, 29, 36 | 24, 21, 28 |
| A cached scan starts a goroutine per CPU slot, not 32 per file; their stacks grow in one step | errors by service, workers only | 26.0, 26.2, 22.9 | 23.3, 23.1, 23.7 |
| | one trace, uncompacted | 24, 21, 28 | 20, 21, 24 |
| Framed calls and raw socket calls ([rpc.md](rpc.md)) | empty statement | 3.3, 3.6, 4.3 | 2.6, 2.9, 2.8 |
| | its switches | 31, 31, 40 | 19, 19, 19 |
| A raw system call for the thread's CPU time, which had woken the monitor thread at each slot | the coordinator's switches per empty statement | 7.4, 7.6, 7.0 | 3.4, 3.1, 3.1 |
| Matching codes are found by words; filters decide before statistics (one build with the row above) | errors by service, workers only | 23.7, 23.1, 22.3 | 20.1, 17.6, 17.1 |
| An ordered scan reads its first row group whole | newest 100 with a phrase, cold wall ms, two files needed | 343, 318, 313 | 280, 286, 281 |
| It goes on doing so while rows match | the same, eight row groups of one file needed | 474, 459, 445 | 318, 338, 337 |

All but the last row together, with the builds in turn, on a 32-core VM that ran nothing else, through `zorvane bench`:

| query | uncompacted, before | after | compacted, before | after |
|---|---|---|---|---|
| one trace | 19.1, 18.9, 19.0 | 8.6, 7.0, 9.4 | 7.0, 6.6, 8.1 | 4.3, 5.0, 4.2 |
| rare token | 63, 59, 67 | 6.6, 9.2, 7.9 | 5.3, 4.6, 6.8 | 3.7, 4.5, 3.4 |
| errors by service | 33, 28, 33 | 20, 21, 20 | 20, 21, 23 | 15, 17, 14 |

The same two builds on the 8-core VM, with 1,600 panels/s beside 20,000 events/s for 25 s, in CPU-s per million events:

| role | before | after |
|---|---|---|
| all | 153, 139, 152 | 106, 105, 102 |
| metastore | 37, 33, 38 | 7.6, 8.0, 7.8 |
| catalog | 18, 16, 18 | 10, 10, 10 |
| query workers | 45, 41, 44 | 36, 36, 35 |
| panel p50, ms | 5.9, 5.4, 6.0 | 3.3, 3.4, 3.4 |

## Second pass: decisions

**The snapshot comes from a poll of all members** (removed for a time: [rpc.md](rpc.md#back-to-grpc-and-to-etcds-own-read)). Nobody can have seen a write that no member has committed. So the highest committed index of *all* members is a
valid read index, with no leader, term or clock in the argument. A member answers from atomic counters on a raw stream, and costs one switch. Raft's read wakes the same
three processes, but through gRPC, TLS and six goroutines. When a member is missing, the read goes through Raft as before, so availability is unchanged, and without a quorum
both fail. Two details took most of the thought. etcd notifies watchers before it raises its revision, so a poll of revisions could go backwards; it has to be the
committed index. And a removed leader may have committed more than the remaining members know, so each new configuration is confirmed by one read through Raft.

Twelve tenants queried both gateways in a closed loop, twice for four minutes, beside ingest. Meanwhile 35 single members and 39 catalogs were paused for 5 ms to 2.6 s, 17 members
were killed, and two members were paused together 15 times. None of 1.86 million answers had an older snapshot than one that ended before it began. All 108 queries that began and ended
without a quorum failed. Partitions are covered by the fault suite.

**Filters on demand.** A filter in every writer's file would cost ingest CPU for data that is seldom searched before it is compacted. So a worker builds one for a chunk
at the second search that finds nothing in it, and caches it. A filter costs about three searches.

The benchmark repeats one token, which hid most of the cost of real lookups. With a new token each time, the filters on demand saved only half: every file with a full
row group read a new stripe of its stored filter. A stored filter of up to 512 KiB is now read whole. CPU ms of the workers and the object store / wall ms, on
97 uncompacted files whose messages were cached, the median of three runs; the last column is the median of lookups 3 to 10:

| build | first lookup | second | later ones |
|---|---|---|---|
| before | 220 / 134 | 130 / 84 | 128 / 93 |
| filters on demand | 219 / 127 | 326 / 113 | 68 / 85 |
| small filters read whole | 232 / 134 | 253 / 53 | 4.3 / 4 |

**A tiny row group does not defer its file.** One run of the nine queries gave 1.02 for the trace, with twice the usual cold wall time. Its data was gone, so the cause is
inferred: a compacted row group under 128 KiB has no filter, and the probe then left its whole file to another task. A test with time outliers reproduced the deferral. Six runs after the fix gave 0.52 to 0.70.

**A defect of the poll**, found in review: a removed member's etcd closes its database by itself, a poll then panicked in it, and the process never exited ([change-review.md](change-review.md)).

## Second pass: not built

- **A lease**, again. It needs a bound on the drift of monotonic clocks, which a paused VM breaks, and under continuous commits every reader waits out the uncertainty of each one.
- **A poll of a majority.** It needs each member's last log index or current term, which etcd does not export, or a second round in which a majority confirms the snapshot.
- **A poll by the coordinator, with cached listings.** It would save about 0.5 ms, but only for a repeated time range while nobody in the cluster commits: a benchmark, not a workload.
- **The filter's position in the catalog's entry**, to read the footer and the filter at once. That is one of the three reads of a cold lookup, about 45 of 140 ms, but only
  while the footer is not cached, and it changes the stored entries.
- **Starting overlapping files together** in an ordered scan would shorten the cold chain further, and would scan row groups that a warm query skips.
- **Less idle CPU.** The 0.13 cores are about 1,300 switches a second, from heartbeats, lease renewals and load probes. No one source that we could remove had over a tenth,
  except the load probes, which bound how fast a role reacts to a spike.

## Third pass: filters on demand

The second lookup searched a chunk and then decompressed it again for its filter. It now builds the filter first, and searches only if that allows a match. The filter has 16 bits a token, not 11,
because a false positive costs a search of the whole chunk, and 75 files had one in most lookups. CPU ms of all processes on an 8-core VM, for absent values in 10 million uncompacted events, with the builds in turn:

| lookup | before | after |
|---|---|---|
| a token, the first | 310, 348, 357 | 288, 324, 421 |
| the second | 443, 472, 585 | 417, 419, 459 |
| later ones, mean of 40 | 7.7, 8.2, 9.8 | 6.4, 7.4, 8.2 |
| a trace in the spans, the second | 81, 85, 95 | 72, 88, 97 |
| later ones | 4.1, 5.4, 7.7 | 3.6, 3.9, 6.7 |

The gain of the second lookup is hardly beyond the noise, so the search was the smaller part of it. The first must decompress every message and the second must hash them. Only filters from the writers would
remove that, at the cost of ingest CPU for every event. The profile of later lookups is flat: about a quarter is the one matching row group, and the rest is calls and per-file work.

## What falls short

An empty statement takes 1.0 to 1.6 ms and 12 to 16 switches, beside 2.8 to 4.0 ms and 31 to 33 for the build before, in three runs each. The gateway's public socket still wakes
the monitor thread.

The first two lookups in uncompacted files cost 300 to 450 ms each. Later ones cost 0.6 to 1.5 times what VictoriaLogs takes on merged data, measured before the third pass.
A new token in large compacted files still reads one stripe per file, about 16 ms of CPU and 50 ms of wall time for five files, which the benchmark's repeated token does not show.
A cold lookup is still three reads in sequence, and the cold wall time of "newest 100" is 220 to 520 ms, depending on how files and row groups overlap in time.
