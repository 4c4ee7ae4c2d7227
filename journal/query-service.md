# Query service

## Problem

The same workers serve two opposite loads. Dashboards send 1,600 queries/s over a few tiny files each, where fixed costs and one object
read (p50 25 ms, p99 100 ms) are everything. Scans and lookups cover a billion events, where the number of sequential round trips and of
reads in flight is everything. Neither may slow another tenant: in the peer survey, a quiet tenant's p99 in VictoriaLogs grew 15-26x beside
two regular expression scans, and all of its queries failed beside 32.

All figures are from a 32-core AMD EPYC VM that other jobs kept at a load of 10 to 25. The benchmarks are in `internal/query/coordinator`.

## Dashboards

Files are immutable, so a partial result per (file, plan) needs no invalidation, and a late event is just a new file. A cache of whole
results was not built: a sliding window never repeats, and every commit would invalidate it. `BenchmarkDashboardPanel`, 30 files of 100
events, one core, no network, three runs:

| caches | µs per panel |
|---|---|
| none (in-memory store, so no request cost) | 853-1,015 |
| footers and byte ranges | 453-476 |
| those and partial results | 85-95 |

A real GET adds about 1 ms of CPU and 25 ms of latency. So a file of up to 1 MiB is one GET, panels that start together share it, and files
of up to 256 KiB stay on the coordinator.

On `zorvane dev` with the `s3` profile, 2,000 tenants each got 50 events about every 5 s and sent 8 panels every 10 s, open loop, from a
temporary driver that checked only the status. One run; no query failed.

| phase | queries | p50 ms | p99 ms | max ms |
|---|---|---|---|---|
| cold caches | 16,000 | 45 | 126 | 195 |
| steady | 32,000 | 40 | 100 | 174 |
| one of three workers stopped by SIGSTOP | 8,000 | 50 | 1,005 | 1,220 |
| one of two catalogs stopped | 8,000 | 37 | 137 | 187 |
| one worker killed | 8,000 | 37 | 99 | 141 |

The workers used 1.8 cores, which is 1.1 ms per query and twelve times the benchmark. The difference includes two RPCs and a share of the
GETs; it has not been profiled.

## A billion events

`BenchmarkColdBillion`: 100 files of 10 million reference spans (260 MB each, 99 of them links to one file), three workers with two CPU
slots each and empty caches, the real S3 server with the `s3` profile, no network between workers.

| query | runs | p50 | max | object reads |
|---|---|---|---|---|
| one trace ID | 20 | 202 ms | 351 ms | 232 |
| the same, `ORDER BY _time DESC LIMIT 100` | 20 | 431 ms | 716 ms | 232 |
| `avg` of one column by another | 1 | 5.1 s | | 15,500 |

A lookup is one footer and one filter read per file, then the candidate row groups. So footers and filters need no scan slot, and a query
has up to 24 tasks on each worker. The ordered form is slower because it expects to stop early: it starts with one file and grows 8x
per completion. Unbounded parallelism would make the common "latest 100 events" read everything. The trace endpoint therefore sorts in the gateway.

## Isolation

`BenchmarkPanelBesideScans`: one worker with 3 CPU slots on 4 processors, an uncached panel beside 32 regular expression scans of another tenant.

| | p50 ms | p99 ms |
|---|---|---|
| no scans (2 runs) | 0.6 | 0.9 |
| scans, fair scheduling (5 runs) | 2.3-3.2 | 6.5-16.6 |
| scans, first come first served (3 runs, alternating with three of the above) | 49-53 | 91-111 |

The panel needs a slot several times in sequence (compile, scan, merge, finalize), and each time waits for a 1 ms slice to end. One of the
five runs, made during a build on the same machine, missed the target of +10 ms.

Two designs were rejected on paper. Scan slots shared by all tenants are held across reads and CPU waits, so a scan would hold all of them;
they are per tenant. A read rate of limit/N on each worker starves a query whose files are all on one worker, and sleeps while holding slots;
the coordinator charges each finished task instead. The cost is a burst of one task, or of one second of the limit, and cancelled tasks go uncharged.

## Failure detection

A timeout cannot tell a frozen worker from a long scan. Hedging tasks by time would double the work of exactly the tenant that the
fair scheduler is slowing down. So a call that has run 250 ms probes its worker, with a 600 ms timeout, and probes are shared by all calls. After a
failed probe the first attempt keeps running beside the second, since an overloaded worker may still answer first. A worker that is slow but answers
probes keeps its running tasks; only its queued files go to idle workers.

## What failed

Row groups of a file are scanned by up to 32 executors, to overlap reads, and each holds its own copy of the groups. Finished partial results wait
for the merge too. A `count(DISTINCT)` over 201 files with 25,000 values failed a 48 MiB limit that its result fits easily. Now a
query that runs out of memory runs once more with one task per worker and two executors per file. A query that really is too large gets its
error later, and the retry reuses cached partial results.

## Tail and export

Following by `_time` misses late events, and an overlap window repeats others. The tail position is a snapshot, and new events are the
files that writers committed after it. Compaction can merge those with older files between two polls, so the catalog remembers replaced
writer files for a short time, and an older position is an error.

Export is paging in the gateway. A stream from one coordinator would give one snapshot, but would end with that worker and would need its
files kept for as long as the client reads. The cost is that each page scans the row groups at its boundary again.

## The resulting design

1. The gateway sends it to the tenant's *coordinator*: the first healthy worker of the tenant's shuffle shard. The shard has four
   workers, or one per GiB of the tenant's largest query of the last ten minutes, rounded up to a power of two.
2. The coordinator applies the limits, compiles the statement, and gets the snapshot's files from a catalog.
3. Files go to the shard's workers by rendezvous hashing; those of up to 256 KiB stay with the coordinator. While the tenant's
   other queries crowd a worker, a scan goes to the least loaded one instead. A query `ORDER BY _time` with a `LIMIT`
   visits files in that order, and stops when the rest cannot change its result. A lookup of events by a token or
   an ID first checks the filters of up to 64 compacted files on the coordinator, which scans the few row groups that remain itself.
   An uncompacted row group has no filter, so a worker builds and caches one for a column after two searches that found nothing in it.
4. Each worker scans under its fair schedulers for CPU, reads and memory, and returns partial results, which the coordinator merges.

A call that has run for 50 ms causes a probe of its worker. If the call fails, or the probe takes 75 ms more than usual, the next worker of
the shard takes over. So a frozen worker delays a query by about 125 ms, and later queries not at all. If it is the coordinator, the gateway and
the next coordinator may each pay that once. A call that is older than half a second moves only after the probe has failed, which takes 600 ms.
A worker with three probes of over 75 ms within 10 s, as on a lossy link, gets no work until 10 s pass without one, unless most of the shard is like it.
If a worker's host accepts no connection either, calls to it fail after about 1 s, and later ones at once.
A query whose files were deleted after a compaction starts again on a newer snapshot.

| situation | what a refresh does |
|---|---|
| A file is unchanged | It reuses the file's partial result |
| `start` cuts a compacted file | It reuses the partial results of the row groups, and scans those that `start` cuts |
| Compaction wrote a file of 50,000 events or more | It reuses the results of the replaced files, while the new one is scanned in the background |
| It met 100,000 new events, 4 to 65 s after the previous refresh | Newer files are scanned in the background three times before the next refresh is due |

Positions survive catalog restarts: a starting catalog replays the writers' commits from the metastore's retained history, in the
background and only with a quorum. Until one catalog has them, a call with an earlier position gets 503 `snapshot_unavailable`; repeat it
with the same cursor. A full metastore retains only 30 seconds of history, so a restart then shortens the 45 seconds to 30. For up to 90
seconds after a restart, a position older than the garbage grace period can fail on a deleted object before it is reported as expired.

## CPU of a panel

Beside 20,000 events/s on an 8-core VM, a panel costs about 0.43 ms of CPU on the workers, 0.13 on the catalog and 0.1 on the metastore, with a p50 of 3.3-3.4 ms (`32bfb62`, three runs).
