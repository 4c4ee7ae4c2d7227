# Query speed

## Problem

The engine alone took 0.30 of the better peer's CPU over the nine queries. The first measurement through the API, with all server
processes counted, gave **0.93**: 4.75 for one trace, 2.67 for the top 10 users, 2.56 for the rare token. A second suite of 49 queries, one per
operator, averaged 1.41 of DuckDB, with 12.6 for a median and 8.6 for a regular expression. All answers agreed with DuckDB. A list of about 70 statements
written to differ did not: an alias in `WHERE` and `logs.level` were read as absent fields and silently matched nothing. Those were fixed first.

Figures are CPU ms of all processes, on 10 million reference events in a development cluster. "Shared" is 20 cores of a 32-core AMD EPYC VM that other jobs
kept at a load of 20 to 200, where one binary varied by up to 1.5x; "quiet" is such a VM with nothing else on it. docs/performance.md has the current figures.

## Roofline

| query | floor | why |
|---|---|---|
| substring, regular expression | about 250 | zstd decodes the 50 message dictionaries at 5 ms each; it is the largest part of the profile |
| rare token | about 7 + 5 per false positive | one dictionary, one rendered event, and the fixed cost below |
| any statement | 4-7 | two HTTP hops, a linearizable etcd read, a call per worker with files, and the idle cluster meanwhile |
| top 10 users | about 100 | the engine in one process, with one table: 2.1 million probes and 700,000 groups |

VictoriaLogs answers both lookups in about 10 ms in one process with small blocks. Two statements cost us that much before they read a byte.

## Each change by itself

Binaries alternated three times on the shared machine; all three runs are shown.

| change | query | before | after |
|---|---|---|---|
| A scan keeps its slot among its own query's goroutines, and workers get a 256 MiB ballast | substring count | 327, 329, 369 | 311, 321, 368 |
| | top 10 users | 913, 1,000, 1,013 | **1,370, 1,420, 1,473** |
| Row groups borrow a few tables of groups; large partial results are not merged on the way | top 10 users | 1,370, 1,420, 1,473 | 522, 538, 555 |
| | p99 by route | 1,083, 1,087, 1,113 | 382, 417, 421 |
| Partial results in typed, bit-packed runs | top 10 users | 522, 538, 555 | 453, 483, 490 |
| | distinct users | 350, 472, 476 | 310, 320, 375 |
| Tagged buckets of 5 bytes a slot, not linear probing over 16 | p99 by route | 495, 597, 599 | 439, 456, 458 |
| | top 10 users | 299, 326, 391 | 279, 285, 324 |
| Decoding a whole column when a quarter of its rows are selected | p99 by route | 439, 456, 458 | 376, 381, 435 |
| A file gets more tables only after one has stayed small | p99 by route | 395, 412, 417 | 293, 327, 363 |
| | top 10 users | 261, 289, 297 | 273, 298, 377 |
| Only four characters outside ASCII are candidates of a search that ignores case | `ILIKE` on 60,000 long messages | 1,170, 1,230, 1,270 | 467, 470, 473 |
| A query of `_time` finds a large page's cutoff first | 100,000 newest events | 1,910, 2,173, 2,523 | 1,190, 1,247, 1,337 |

The first row gained nothing that we could measure and lost on grouping. Two things confound it. The runs start two seconds after a restart, while the larger heap
is still taking its first page faults (159,000 in the first two seconds, 25,000 in the next). And the first four binaries ran a local task twice if it took over 250 ms,
a defect that was fixed separately. It stays for the bound on live buffers, not for a gain.

These touch separate queries, and were measured once before and once after, together with the rows above them:

| change | query | before | after |
|---|---|---|---|
| A DFA for regular expressions | `(denied\|timeout\|refused)$` | 11,153 | 698 |
| | `[0-9]{7} [a-c]` | 5,560 | 758 |
| One collector per file for a large `LIMIT`; sorting only the new rows | 100,000 sorted rows | 8,050 | 2,100 |
| The same, and splitting rows in the gateway without parsing | export of 500,000 | 14,400 | 8,600 |
| Time functions once per run of one second | `strftime` | 1,980 | 105 |
| `min` and `max` of `_time` from the footer | | 148 | 8 |
| A typed comparison in `min` and `max` of strings | | 1,923 | 760 |

Package `regexp` has no DFA. Ours is built whole, in about a millisecond at most, so it is immutable and needs no lock. It decides only ASCII text, and
package `regexp` remains the judge of everything else and of the property test.

All changes together, except the one that adds tables only while they stay small, on the quiet machine, alternating: the geometric mean of the nine queries went from 137.9, 140.1, 141.1 to 104.5, 118.9, 124.2.

## Dashboards

A panel cost 1.1 ms on the workers against 0.09 ms in process. The profile under 1,600 panels/s has no peak: scanning and merging are under 10%, compiling is 9%, and
the rest is two HTTP exchanges, CBOR, system calls and waking threads. Only fewer exchanges help, so the listings of one tenant now share a call to the catalog.
Quiet machine, CPU ms per panel, with the share of a light ingest load and the other changes of that hour included:

| role | before | after |
|---|---|---|
| catalog | 0.24, 0.26, 0.28 | 0.15, 0.17, 0.17 |
| query worker | 0.56, 0.60, 0.67 | 0.47, 0.53, 0.54 |
| metastore | 0.41, 0.45, 0.50 | 0.31, 0.37, 0.39 |

Not built: delaying the first panel to gather all eight, which would add latency to every lone query; a cache of plans, worth at most 0.05 ms.

## Listing a month

290,000 files over RPC, ms, shared machine, one run of 40 listings each:

| step | ms |
|---|---|
| before | 77 |
| frames of sealed chunks are encoded once; names share the frame's memory | 65 |
| four goroutines decode frames | 50 |

We expected the catalog's cache misses to be the limit, but this benchmark's index is compact, and the client was: most of its time is the first touch of 37 MB of
`File` values. The quiet machine gave 44, 46 and 55 ms. The first listing after a restart still encodes everything. Going lower means not building the whole list before the first task.

## What failed

- **A branch-free first pass over a batch of keys**, to overlap the load of the key with the load of the bucket: 52 and 32 ms against 39 and 27 for the top users of 2 million logs. Reverted.
- **Huge pages** (`MADV_HUGEPAGE`) for tables over 4 MiB: 80, 90, 95 against 57, 69, 106, and longer gaps between yields. Reverted.
- **One pass to intern a small dictionary**: 5.5, 5.8, 9.1 against 6.4, 6.6, 8.9, within the noise. Reverted.

## What falls short

- **Lookups.** Going lower needs a filter that names the block within a row group, which is a change of the file format, and fewer hops. [lookups.md](lookups.md) did both.
- **Many distinct keys** are hashed on a worker and again on the coordinator, whose merge is one goroutine. Partitioning partial results by hash would cut the wall time, not the CPU.
- **Exact quantiles** hash every value twice and sort the distinct ones. DuckDB appends and selects, at 8 bytes a row.
- **`regexp_replace`** uses package `regexp` for every value that matches.
- **Gaps between yields** reach 10-21 ms while a table of millions of strings grows; the likely cause is the allocation and clearing of its arrays, which cannot yield. Segmented arrays were not tried.
- **Memory.** Spare capacity of a workspace is bounded (1 MiB for a small operation, 32 MiB for a row group, which is what its scan slot reserves) but not charged.

The release `abff3c7` had a geometric mean of 0.68 over the nine queries, with 3.2 for the trace and 2.9 for the token (one run on a busy 32-core VM). That run had 1 s per query, which counts more of the benchmark's own metric reads.
