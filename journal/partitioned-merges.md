# Partitioned merges, and joins of raw tables

## Problem

One goroutine of the coordinator merged all groups. On 24 cores, a top list over a million users per file kept 4 busy. `GROUP BY trace_id` had to fit in one worker,
and a query that did not started again with one task per worker. A subquery or a side of a join was refused at 5 million rows.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| A tree of merges | Its root still holds every key |
| Each scan pushes its partitions to workers that merge them at once | The merging workers have mutable state, so a hedged or retried task needs a commit protocol with each of them. It also costs a call per task and worker |
| Each worker merges its own results, with one exchange at the end | With keys that recur in every file, every worker holds all keys, so memory does not scale |
| **Immutable outputs that stay where they were made, and merge tasks that fetch ranges of partitions** | |

A task leaves large groups on its worker and returns their ID. The coordinator accepts one attempt, as before, and a merge task names the IDs that it reads. So counting
once needs no protocol: the output of any other attempt is never named, and ends with the query or its lease of 6 s. A merge task is as pure as a scan, and is retried and hedged by the same code.
A lost output restarts the query without that worker. Running only the lost tasks again would need their lineage through every compaction.

- **Small results** go to the coordinator. A result is held only if it has 64 KiB, and all tasks together would return 4 MiB at its rate.
- **Repeated keys** are compacted whenever the outputs have doubled, if one sampled partition shrinks by a quarter. Each range goes to the same worker every time.
- **A large partition** is divided again by six more bits of the hash, so its hash table stays small.
- **A dashboard's first query** is gathered on the coordinator if the sample says that it merges to 4 MiB. Otherwise a panel with many tasks would have lost its slices.

## Joins as groupings

A join needed no second exchange. Each side becomes `GROUP BY` its used columns with a count, which existed for `unnest`, and gets an 18-bit hash of the join keys as its first key.
Rows with a NULL key, such as root spans, are spread by all keys. A merge task boxes both sides of a few partitions, and passes them to the old join. A side that is no plain projection gets
a stage that regroups it, which also gives joins of three tables. If no input turns out large, the coordinator joins their rows as before. This rewrite replaced the one that only counted rows.

It loses the order of the rows, so a statement that returns joined rows takes this path only after the ordered one has failed, and one with a cursor never.

## Memory

The restart in a low-memory mode is gone. A task that runs out of memory runs again in a window a third the size, down to one task per worker, and then one row group at a time. Scans leave a quarter
of the free memory to merges, since the coordinator's own merge cannot be repeated.

The turns for large transfers are gone too. Fetches and large results pass through the window of elastic reads, which is fair among tenants.

Beside one tenant's load, that and the scan slots below left the panels' latency about as it was. Two workers had one vCPU each on a busy VM, with 300 tenants and 60 dashboards, and the builds alternated.
Loopback has no transfer time, so this does not test the turns' purpose on a slow network. `many-scans` was not run.

| load, on 4 million events | measure | `3f927ee` | after |
|---|---|---|---|
| `--scenario scan`, three runs | Neighbors' panel p99, ms | 78-97 | 74-90 |
| | Largest tenants' | 93-108 | 105-124 |
| | Highest peak memory of a worker, GiB | 2.0-2.6 | 1.1-1.5 |
| Three groupings by nearly distinct keys and three self-joins in flight, two runs | Panel p99 in each 10 s, ms | 82-110 | 68-138 |
| | Highest peak memory of a worker, GiB | 6.5-6.6 | 3.2 |
| | Groupings that finished in 30 s; no join did | 20-22 | 29-30 |

## Scans waited for reads

A goroutine dump of a two-column scan showed 34 of a worker's 36 scan slots inside a read. A row group computes for 1.7 ms and waits for about 40, so 12 slots per core were too few, and an estimate of
32 MiB per row group capped a query at 64. Now there are 32 per core, up to 192, at 8 MiB. One worker with its object store on 4 shared cores, one run each:

| scan | before | after | worker's cores |
|---|---|---|---|
| Two columns, 1.44 billion rows | 11.5 s | 7.7 s | 1.7, then 2.3 |
| Substring, 346 million rows | 7.7 s | 5.3 s | 1.7, then 2.5 |

The worker's peak memory rose by 0.1-0.3 GB. The substring search spends 70% of its CPU in zstd and 7% in the search, so only another encoding would make it cheaper.
Two more changes were not measured by themselves. A worker starts only as many files as fill its slots, instead of 24 that end together. And the coordinator's window of 16 GiB, which held 57 large files, grows up to
eightfold when tasks read a fraction of their files.

## Results

    journal/experiments/measure_scans.py load OLD_BINARY DIR SCALE small:logs:4:14400000:24 large:logs:4:14400000:99 small:spans:8:12500000:0 large:spans:24:12500000:0
    WORKERS=4 DEV_FLAGS="--cpus query-worker=8-31" journal/experiments/measure_scans.py run BINARY DIR small:users ...

Four workers of 6 cores on an idle 32-core AMD EPYC VM, one object store with the `s3` profile, no caches. `3f927ee` and `d0db88e` alternated three times. Logs are links to four files; every span is distinct.

| query | rows | before: s | cores | after: s | cores | million rows per CPU-second |
|---|---|---|---|---|---|---|
| Top users | 1.47 billion | 9.9-11.4 | 3.7-4.0 | 2.3-2.7 | 15-17 | 35-37 |
| | 5.87 billion | | | 9.5-10.5 | 15-16 | 37-38 |
| Substring | 1.47 billion | 4.0-6.4 | 13-18 | 3.6-4.0 | 19-20 | 20-21 |
| | 5.87 billion | | | 15.7-17.7 | 16-18 | 20-21 |
| Two columns | 1.47 billion | 2.0-2.1 | 14-15 | **2.4-5.9** | 5-12 | 48-51 |
| | 5.87 billion | | | 10.0-11.8 | 9-11 | 55-58 |
| `GROUP BY trace_id` | 101 million | 1.9-2.4 | 7.5-7.8 | 1.2-1.3 | 15-17 | 5.0-5.3, from 5.4-7.2 |
| | 302 million | | | 3.5-4.9 | 14-15 | 4.5-5.6 |
| Spans joined to their parents | 2 x 101 million | refused, in another run | | 10.8-11.8 | 14-15 | 1.2-1.3 |
| | 2 x 302 million | | | refused after **28-36** | 6-8 | |

The large logs are a quarter of 23 billion rows on a quarter of 96 cores. So the full size would take about 10 s for a million groups, 17 s for a substring and 11 s for two columns, **if** the bucket serves four times as many requests.

## Roofline

| bound, for 23 billion rows on 96 cores | two columns | substring | a million groups |
|---|---|---|---|
| CPU, at the rates above | 4.3 s | 12 s | 6.4 s |
| 178,000 reads at 5,500 a second for one prefix | 32 s | 32 s | 32 s |

The newer object store throttles a prefix at S3's 5,500 reads a second, and the older did not. The two-column scan, and nearly the top list, now run at that rate: 45,000 reads take 8.2 s. That is the likely cause of the slower
two-column runs, and the 5.9 s were [stalled retries](request-rate.md#a-scan-at-the-stores-rate). Every file is under `packs/`, so a bucket that has not divided that prefix bounds all three scans at 32 s. Reading several row groups at once would fetch ten times the bytes.
Fewer reads need larger row groups, or a file that keeps the chunks of one column together.

Below that rate, the two-column scan of 1.47 billion rows is not slower. With two workers and the store on 8 shared vCPUs, three alternations of two scans took 3.2-3.6 s before and 3.1-3.3 s after with `--object-faults none`.
With `s3`, a new cluster's first scan took 6.0-7.3 s and 4.6-5.8 s, and its second 5.8-5.9 s and 3.5-3.6 s.

A cached panel in one process took 106-120 µs before and 118-125 µs after, three runs each on a busy machine. Most of the 3 KB that it allocated more came from emptying a table after its last use, which was then removed.

## What failed

- **A window that shrank to one task in the whole shard.** The refused join above filled the last of each worker's memory one task at a time, on 6-8 cores. The window now keeps a task on each worker. That was made after
  the runs above, and on 4 cores, where the CPU is the limit, it changed nothing: 24 s before and after.
- **A last attempt that still scanned four files at once.** Whether a query fitted a limit of 32 MiB then depended on timing, and a test failed under load.
- **Lowering the memory estimate of small files along with that of row groups** had the same effect. A small file computes as soon as it is read.
- We expected the join to be bound by its hash table. A quarter of its CPU is the second partitioning, a quarter boxing and a fifth the join itself.

## Refusing early

A query that cannot fit used to fill the last of its memory one task at a time. Now groups whose keys hardly repeat may take 3/4 of the shard's memory, and are refused once they take half of that and a linear extrapolation exceeds it.
The earlier input of a join counts toward it. Waiting for that half protects a query whose filter matches only the files that are scanned first.

The join of 2 x 36 million spans needs 872 MiB. On four workers with 250 MiB each and 4 shared cores, it would take 13 s if it fitted.

| rule | refused after, s | 2 x 302 million on 32 cores, three runs |
|---|---|---|
| None | 6.7, 8.5 | 26-31 |
| Distinct keys, estimated from how many have repeated so far, against the whole memory | never triggered | |
| Linear, plus one task's output, against the whole memory | 5.2-6.6 | **27-30**: never triggered |
| **Linear, against 3/4** | 4.5-5.4 | not run |

- The first estimate took the 16% by which compaction shrinks even distinct keys for repetition. It was also needless: keys that repeat by less than a quarter at half of the memory cannot fit.
- We had taken the large join for far too large. By the sizes of the small one it needs about 85% of the memory, so it passed the second rule and failed near its end. Under that rule, a join at 73% finished.
- The sides are scanned in turn, so a refusal still takes the scan of the first and part of the second.

## A frozen holder

A merge task waited for a frozen holder until its calls gave up, and the query ended 5.8 s after the freeze, in simulated time. But starting again costs only as much as the query has run. So renewals now go out four times a second, and a holder
is lost after two failures and the age of the exchange, at least 1 s and at most the lease. That cancels the merge tasks. A short query now ends within 2.5 s. One failure is not enough, since a pause of the coordinator causes it too.

## Open

- A join or a grouping that does not fit could finish by scanning again for each range of partitions.
- `WHERE` is not pushed into the sides of a join, and a small side is not broadcast. All rows of one key must fit in one worker.
- Window functions still run on the coordinator.
- At most 64 workers merge, one for each partition.
