# Query operators

## Problem

With all server processes counted, on 10 million reference events, the top 10 users cost 1.1 times DuckDB's CPU, an exact median 5 to 8 times, `GROUP BY` a unique key 3 times and
100,000 sorted rows 2.3 times. The profiles had one cause in common: memory. A key was hashed into a table of millions on a worker, encoded, and hashed into another such table on the
coordinator, with two dependent cache misses each time. Both tables were copied as they grew, so a unique key allocated 200 bytes a group, and an allocation kept a task from yielding for up to 25 ms.

Figures are CPU ms of all processes of a development cluster, on an 8-core AMD EPYC (family 26) VM that ran nothing else, unless they say otherwise. A query that
grows the heap by hundreds of megabytes varies by 2x between runs there, probably because the first touch of a page is expensive in a VM. docs/performance.md has the current figures.

## Roofline

These are estimates from the profiles, for 6 million logs and 3 million spans. Every query also pays about 10 ms for the statement and the idle cluster.

| query | floor | why | now |
|---|---|---|---|
| count by minute and level | 60 | decompressing and summing 6 million time deltas, and unpacking 6 million codes | 90 |
| p99 by route | 55 | two sparse columns, 400,000 logarithms, one increment for each of 2.1 million rows | 95 |
| top 10 users, distinct users | 55 | 25 to decode; the dictionaries of the row groups have about a million entries, and each is merged once, at 12 ns | 110 |
| `GROUP BY` a unique key | 200 | 60 to decode, and 3 million strings that are hashed, moved and compared once | 650-950 |
| exact median | 80 | 3 million values that are appended, moved and partitioned about three times | 280-740 |

## Options for many groups

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| Direct addressing of integers | Needs a small range: 20 MB a table for these user IDs, and nothing for random IDs or strings |
| Sorted runs, merged without hashing | Compacted dictionaries are sorted, but fresh files, computed keys and several keys are not |
| A better large table | Still two tables, and growth that cannot yield |
| **Partitions by hash, merged late** | |

A table is live up to 65,536 groups. Then it is encoded as 64 sections and emptied. Sections pass through partial results unread, and the coordinator merges one partition at a time in a
table that it reuses. If most keys of the first row group occur once, later row groups are encoded without any lookup. Sections are compacted when they have doubled, unless one sampled partition
shows that it would not halve them. A `DISTINCT` aggregate is the same table with one more key, which replaced a multiset of its own.

Before any lookup, rows with equal codes are joined, so `count(*)` by small keys is one histogram pass. Exact quantiles append values to a list for each group and select by rank. Repeated
values are joined only when that shrinks the list fourfold, which keeps a median of status codes over any number of rows small. `approx_quantile` counts in an array of 1,024 bins around the group's median.

## Each change by itself

The commit before and the commit after alternated four times. The first round loaded the data and is omitted. Changes that share a commit touch separate queries.

| change | query | before | after |
|---|---|---|---|
| Joining rows by their codes | count by minute and level | 121, 130, 131 | 90, 93, 101 |
| An array of bins | p99 by route | 262, 282, 310 | 182, 185, 194 |
| Appending and selecting | median | 1,143, 1,236, 1,313 | 403, 415, 448 |
| Partitions | top 10 users | 287, 305, 361 | 166, 168, 175 |
| | distinct users | 220, 261, 263 | 128, 131, 134 |
| | distinct by group | 776, 943, 1,080 | 355, 356, 372 |
| | unique key | 1,860, 1,963, 2,140 | 1,176, 1,246, 1,270 |
| | three keys | 1,210, 1,440, 1,576 | 1,223, 1,233, 1,280 |
| | group by message | 3,613, 3,843, 4,553 | **4,050, 5,206, 6,200** |
| | string functions | 946, 1,043, 1,153 | **1,930, 2,036, 2,040** |
| Deciding from hashes whether to skip lookups | string functions | 1,900, 1,993, 2,220 | 1,135, 1,140, 1,340 |
| The same, and joining rows by hashing their combined codes | three keys | 1,270, 1,656, 1,703 | 886, 1,213, 1,273 |
| Rejecting ties with the threshold key by key; partitioning in blocks | unique key | 1,573, 1,850, 2,100 | 910, 1,026, 1,033 |
| Selecting by prefix, not sorting, after each row group | 100,000 sorted rows | 2,706, 2,893, 2,950 | 1,403, 1,756, 1,886 |
| A backtracker for groups of regular expressions | `regexp_replace` | 7,480, 7,780, 8,083 | 1,600, 1,940, 2,110 |
| | `regexp_extract` | 1,320, 1,543, 1,636 | 868, 874, 928 |
| Typed comparison of two columns | | 185, 255, 255 | 99, 108, 110 |
| Sort prefixes in `min` and `max` of strings | | 722, 875, 1,010 | 545, 554, 584 |
| Two passes for a variance, with no division per row | | 104, 106, 116 | 79, 83, 84 |
| Export pages of up to 100,000 events; merged rows are not copied | export | 6,266, 6,626, 6,943 | 5,183, 5,316, 6,103 |
| Encoding bins from their array | p99 by route | 183, 184, 189 | 130, 138, 145 |
| Spilling beside live groups; one pass to find or insert | top 10 users | 142, 145, 147 | 123, 127, 132 |
| Dropping absent values once, before any accumulator | `sum`, `avg`, `min`, `max` | 264, 273, 283 | 194, 200, 201 |
| Typed results with NULLs; prefixes for every `min` and `max` | casts | 636, 670, 734 | 474, 484, 497 |
| No decoding of columns that every row has | fields with a filter | 743, 746, 773 | 421, 443, 486 |
| Rendering each dictionary entry once, assembling in blocks | 100,000 newest events | 1,030, 1,066, 1,526 | 678, 695, 897 |
| Estimating a quantile before selecting it | median | 312, 374, 374 | 274, 284, 313 |

These are kept although their gain is within the noise:

| change | query | before | after |
|---|---|---|---|
| Sums encoded as packed columns | `HAVING` | 527, 622, 629 | 530, 645, 855 |
| Sorting pairs of a prefix and an index | 100,000 sorted rows | 1,695, 1,765, 1,857 | 1,570, 1,623, 1,788 |
| A partial result is not cleared before it is filled, which could not yield | group by message | 1,041, 1,057, 1,305 | 858, 1,027, 1,078 |
| Two copies fewer of each large RPC result; whole partitions go to the collector | group by message | 935, 1,234, 1,672 | 858, 1,027, 1,078 |
| | unique key | 717, 911, 972 | 567, 1,074, 1,124 |
| Rows without pointers (in one process, on a busy VM, 2 million spans) | 100,000 sorted rows | 405, 419, 429 | 379, 401, 409 |

## Allocation and yielding

In one process, without RPC, three runs each. The release `abff3c7` is before, and `f00e51d` after.

    go test ./internal/query/exec -run xxx -bench Queries -benchtime 3x -count 3 -cpu 2 -log-count 6000000

| query | MB allocated, before | after | longest ms between yields, before | after |
|---|---|---|---|---|
| `QuantileByRoute` | 11 | 4 | 1.4 | 1.5 |
| `TopUsers` | 53 | 7 | 1.8 | 1.3 |
| `TopMessages` | 546 | 188 | 24 | 2.3 |
| `UniqueKey` | 594 | 67 | 25 | 1.5 |
| `ThreeKeys` | 303 | 45 | 17 | 1.4 |
| `Median` | 59 | 66 | 1.8 | 1.9 |
| `RegexpReplace` | 1,254 | 224 | 4.6 | 1.5 |
| `SortedRows` | 212 | 229 | 7.2 | 28 (6.3 in the other two runs) |
| `Export` | 314 | 179 | 7.2 | 8.4 |
| `TinyFiles/Dashboard` | 12 | 19 | | |

Later commits took the last to 17 MB for its 2,000 files, at the same time of 18-21 µs a file.

## What failed

- **Counting codes to predict new keys.** The entries of a computed key repeat, so `upper(left(message, 3))` looked unique and was spilled row by row: the regression in the table above. The estimate now counts hashes.
  It also looked only at distinct keys, and so missed that two thirds of the rows of three keys share 200 combinations.
- **Skipping lookups only while the table is empty.** One small row group then sent the following large ones through the table.
- **A lookup without a branch on whether the key is new.** In ns per key on a busy VM, it took 11-13 against 17-19 when most keys are new, but 10-14 against 7-9 when most are found. Reverted.
- **Linear probing** over 8-byte slots was as fast as tagged buckets: 11-13 against 11-13, and 6-8 against 5-7. Both owe their gain over 13-16 to finding and inserting in one loop.
- **Smaller export pages**, so that buffers are reused. On a busy VM, 12 MiB gave 5,607 and 6,097, 24 MiB 5,603 and 5,913, and 64 MiB 5,183 and 5,853.
- We expected the hash table's probes to limit a unique key. After partitioning, a third of the time was the top 10: every group ties on its count, and each had its whole sort key encoded.

## Second pass: correctness

The operators were read for wrong answers, and compared with DuckDB on infinities, NaN, both zeros, neighbouring doubles and the limits of both number types (now `TestExtremeValuesEqualDuckDB`).
Searches in row groups with block filters were compared with evaluation value by value: 20 seeds of 120 predicates on three layouts, with text such as `İ`, `ſ`, `ς` and U+0345. They had no difference.

| finding | was | now |
|---|---|---|
| `sum(status >= 500)`, `sum(failed)` | NULL, since booleans are skipped | Counting them as 0 and 1, as DuckDB does, was built and taken back: the API promises that `sum` and `avg` skip what is not a number, and the promise suite failed |
| `median` of 1, 2, 3 and four times `"n/a"` | `"n/a"`, and `approx_quantile` skipped the strings | A group's numbers, if it has any |
| `median(_time)` | The lower of the two middle times | Interpolated. DuckDB does not interpolate the median of intervals, so that stays |
| `var_pop` of equal values past 1e154 | NULL: the square of the mean overflowed and was multiplied by zero | 0 |
| `count_if` of no rows, `avg(_time)` | 0 and NULL, unlike DuckDB | Unchanged, and documented |

One case is left. With several keys, a group whose key was only ever `1.0` shows `1` if another group has `1` and both were live in one table, so it can depend on spilling.

## Second pass: speed

Ten times the data cost up to 22 times the CPU. Counting page faults showed why: `GROUP BY message` took 51,000 a query, and 1,240 of its 2,170 ms were in the kernel. A section was copied
to fresh memory up to six times. We also timed 30 incident and dashboard queries that the suite lacked, and the suite on the other four shapes. That found worse gaps than the known ones:

| query | CPU over DuckDB's | cause |
|---|---|---|
| Most queries on `unique-keys` | 2-19 | The overflow column's name filter is full, so each field decoded that column once for each kind that it lacks |
| `OFFSET 50000`, 100,000 sorted rows | 1.1-3.9 | Each file rendered the page about three times |
| `min` and `max` for each trace or user | 2.2-2.4 | A state of 72 bytes with pointers, encoded value by value |
| `_time::DATE`, `epoch_ms(_time) // 60000`, `coalesce` as a key | 1.5-2.2 | A boxed result and a hash lookup for every row |

### Each change by itself

CPU ms on 10 million events. The commit before and the commit after alternated twice on each of two 8-core VMs, with a restart and the mean of three queries each time. Other work was rebased
between some pairs. The first query after a restart also pays for growing the heap.

| change | query | before | after |
|---|---|---|---|
| A partial result is a list of pieces; replies are written from them (one VM, three rounds) | group by message | 1,714, 2,222, 2,760 | 1,342, 1,636, 2,214 |
| | unique key | 918, 1,000, 1,066 | 778, 874, 906 |
| | export | 3,878, 4,026, 4,364 | 3,500, 3,726, 3,760 |
| | 100,000 sorted rows | 1,788, 1,892, 2,132 | **2,166, 2,208, 2,246** |
| Samples in packed runs of 1,024 | median | 400, 423, 1,183, 1,373 | 293, 297, 337, 353 |
| | three percentiles by minute and service | 410, 630, 767, 900 | 450, 463, 470, 513 |
| Extremes as 16-byte scalars | first and last time by user | 1,283, 1,307, 1,537, 1,673 | 497, 520, 587, 640 |
| | slowest traces | 1,630, 1,843, 2,067, 2,237 | 637, 680, 713, 797 |
| `arg_max` starts at the last row | last message by host | 670, 827, 863, 883 | 310, 377, 433, 517 |
| Equal results share an entry; kinds are checked once | string functions | 1,217, 1,227, 1,247, 1,420 | 560, 563, 707, 740 |
| | heat map | 577, 610, 843, 860 | 187, 203, 243, 243 |
| | cast of `regexp_extract` | 1,330, 1,620, 1,783, 2,143 | 580, 673, 740, 757 |
| The same, and typed `//` | `epoch_ms(_time) // 60000` | 620, 697, 807, 873 | 187, 197, 220, 277 |
| A cast to a date runs once a second | count by date | 523, 527, 617, 623 | 93, 133, 137, 143 |
| `CASE` and `coalesce` choose codes | `coalesce` as a key | 607, 700, 707, 860 | 137, 163, 170, 173 |
| The same from a sixteenth of the rows, not half | `avg(CASE ...)` | 177, 237, 253, 253 | 97, 113, 120, 150 |
| `lower(x) LIKE` is `ILIKE` | | 737, 923, 970, 977 | 240, 290, 303, 307 |
| Scans that wait share their large buffers | group by message | 967, 1,003, 1,177, 1,220 | **1,157, 1,213, 1,217, 1,220** |
| A direct-mapped cache joins sparse combinations | three keys | 843, 877, 913, 947 | 723, 723, 757, 783 |
| Typed loops for sort prefixes | unique key | 607, 710, 727, 860 | 610, 627, 690, 783 |
| Eight executors drain the partitions | unique key | 677, 683, 687, 730 | **707, 807, 813, 857** |
| | the same, wall ms | 371, 373, 407, 426 | 279, 306, 316, 328 |
| | three keys, wall ms | 384, 393, 394, 457 | 240, 276, 319, 361 |
| A first scan finds the page's last sort prefix | 100,000 sorted rows | 1,277, 1,443, 1,590, 2,057 | 433, 453, 470, 540 |
| | `OFFSET 50000` | 500, 563, 587, 710 | 257, 280, 297, 320 |
| | 100,000 newest events | 770, 843, 1,123, 1,323 | 550, 550, 590, 590 |
| The same, and reading the next page while writing one | export, wall ms | 2,226, 2,447, 2,565, 2,635 | 1,505, 1,638, 1,726, 1,776 |

Because of its cost in CPU, the parallel drain now uses four executors. The bound is part of a plan's cache key, so a large sorted page is scanned again when new events move it.

These are from the operator suite, one run on each of three such VMs. The shapes have 2 million events.

| change | query | before | after |
|---|---|---|---|
| Scans that wait share their large buffers | peak MiB of the largest worker | 1,115, 1,444, 1,478 | 685, 799, 802 |
| | group by message, after other queries | 1,320, 1,733, 1,903 | 1,082, 1,138, 1,268 |
| Searching the overflow column's names once, and remembering absent ones | `unique-keys`: number range | 296, 339, 423 | 12, 14, 14 |
| | `unique-keys`: `FILTER` | 1,250, 1,307, 1,547 | 27, 28, 35 |
| Searching its values before decoding its columns | `unique-keys`: `search('word')` | 1,087, 1,403, 1,427 | 81, 84, 105 |
| Walking a sparse column's rows, not the selection | `wide-sparse`: 100,000 newest events | 1,293, 1,313, 1,673 | 690, 847, 920 |
| | `wide-sparse`: fields with a filter | 547, 717, 863 | 450, 490, 593 |

Over the 46 queries that DuckDB can answer, the geometric mean of the ratio of CPU went from 0.51 (`e39959a`) to 0.42 (`9f2249c`), which includes the cheaper statement of other work.

### What failed

- **Huge pages for the buffer of a large reply** halved the page faults and left the CPU as it was: 1,752-1,832 against 1,342-2,214 for `GROUP BY message`, and 808-1,094 against 744-982 for the newest events.
- **Joining a sample only for an eightfold gain**, not a fourfold one, removed the joins from the profile. The median then cost 303 and 324 against 257 on a busy VM, with more to send. Reverted.
- **Choosing codes only where every row needed its own entry** left `avg(CASE ...)` on the general path, which the search for equal results had made slower: 287 against 220.
- We expected the copies to be the whole cause for a unique key and three keys. Their profiles are flat, and the copies were about a tenth.

## Third pass: data that nobody had tuned on

We generated five data sets with DuckDB, ingested them through the API, and ran about 200 statements of the kind that an incident calls for, beside DuckDB on Parquet of its own.
About 190 more compared single functions and aggregates on 20,000 events.

| data | content |
|---|---|
| requests | 3 million events up to 10 minutes out of order, with UUIDs, addresses, URLs, stack traces and German text. A tenth of them also as 73 uncompacted files |
| wide | 300,000 events of 400 fields, present in 100%, 20% or 1% of them |
| long | 100,000 unique messages of 2.5 KB on average |
| arrays | 1 million events with arrays that are mostly unique |
| mixed | 3 million events whose whole floats are written as integers, and a few of whose messages are arrays |

One answer was silently wrong: `contains(tags, 'x')` gave NULL for an array, where DuckDB searches it. A cast of an array to a string differs too, and is now documented. The other differences
were documented ones, or errors for syntax and functions that we lack, such as subscripts and JSON paths.

The worst gaps, up to 38 times DuckDB's CPU, were all fast paths that the reference corpus never leaves. Its text is ASCII and short, its times ascend, it has no arrays, and it writes `12.000`.

### Each change by itself

CPU ms on an 8-core VM with a shared host. The build before all changes and one after alternated three times, with a restart and the mean of three queries each time. The changes touch separate
queries, except where a row says otherwise.

| change | query | before | after | DuckDB |
|---|---|---|---|---|
| Arrays are split without a `json.Decoder` | `list_contains` of strings | 4,873, 4,980, 5,113 | 345, 393, 407 | 245 |
| | of numbers | 1,833, 2,083, 2,237 | 167, 176, 183 | 48 |
| The DFA has classes for all characters | three alternatives, with a sixth of the messages in German | 2,705, 2,797, 2,847 | 627, 657, 680 | 1,216 |
| | long: a pattern without a literal | 12,710, 14,845, 15,271 | 1,018, 1,039, 1,096 | 4,356 |
| A page of unique strings has about 256 KiB, not 4,096 values | long: newest 100 | 225, 268, 555 | 28, 32, 34 | 605 |
| | long: a rare token | 405, 454, 506 | 117, 129, 142 | 4,620 |
| | long: stored MB | 76.6 | **78.3** | |
| A first scan for any page of `SELECT *` | slowest 100 | 724, 725, 781 | 242, 245, 245 | 1,735 |
| | wide: the same | 307, 312, 319 | 266, 285, 290 | 2,294 |
| The same, and smaller pages | long: the same | 2,147, 2,264, 2,472 | 88, 90, 103 | 959 |
| A first scan with a filter of comparisons | slowest 5,000 errors | 1,181, 1,284, 1,299 | 842, 866, 899 | 1,576 |
| `count(x)` and `IS NULL` read only the levels | three counts of strings | 374, 438, 460 | 39, 42, 44 | 838 |
| `search()` runs on encoded blocks after a filter too | wide | 311, 343, 346 | 162, 183, 190 | 236 |
| Typed loops for fields of integers and floats | two fields compared | 819, 845, 1,040 | 285, 288, 300 | 107 |
| | `sum`, `min` and `stddev` | 458, 632, 665 | 263, 299, 321 | 121 |
| Strings are searched beside chunks of other kinds | mixed: a rare token | 870, 1,087, 1,165 | 34, 34, 34 | 302 |
| Equal seconds are joined, not only adjacent ones | `strftime` as a key | 996, 1,086, 1,103 | 451, 462, 487 | 445 |
| A sample of many distinct values is joined only for a sixteenfold gain | median of 10 million reference events | 521, 550, 627 | 327, 347, 347 | |
| | of 1 million | 49, 51, 51 | 46, 51, 53 | |

The backtracker now yields as it goes, so it serves texts of up to 1 MiB and patterns without a DFA. We did not measure that by itself.

On a quiet 32-core VM, with the builds in turn, the median of 10 million events went from 257, 358 and 404 to 216, 238 and 239, against 20 to 33 for 1 million. Regular expressions over ASCII text did not
clearly change: 731, 790 and 810 became 806, 835 and 837. Grouping by message was not changed. Ten times the data cost it 6.2 to 14.9 times the CPU there, with a median of 8.4 in six runs. On the
8-core VM, 1, 10 and 30 million events cost about 140, 1,250 and 3,950.

### What failed

- **Never joining a sample once it has a run** made the median as cheap, at 261 to 269 against 426 to 498. But a median of whole milliseconds would then send every row to the coordinator.
- **The sixteenfold gain for every long sample** failed the test of bounded memory in some runs: 5,000 distinct values could grow to 320,000 items, depending on the hash seed. It now applies from 16,384 distinct values.
- **Joining equal results of `time_bucket`** as well showed no gain: 68 and 79 became 85 and 101, in one run on a busy VM.
- **A threshold in rows** for the first scan of `SELECT *` missed the long messages, which needed it most. It is in bytes.

## What falls short

- **Grouping by message** is at the limit of ten times the cost for ten times the data. Its profile is flat. A piece is still in fresh memory twice: where it is written, and where it is received.
- **A `LIMIT` with a computed key, or with a filter that is more than comparisons,** has no first scan, and renders each row that is among the first so far in its file.
- **A refresh of `SELECT *` by a field** renders candidates in every new row group, since a first scan would make its partial results uncacheable.
- **Many groups in many small files** cost up to 2.7 times DuckDB's CPU on one file: keys are hashed for the file, for the task and on the coordinator.
- **Fields of integers and floats** still cost up to 3.5 times DuckDB's CPU. They are boxed first, and `+`, `-` and `*` without a float run value by value.
- **Times to and from text**, with fractions of a second, cost 4 to 6 times DuckDB's CPU, and `approx_count_distinct` over 40,000 groups 1.7 times.
- **An export's pages are serial**, and one collector renders each. It delivers about 245,000 events/s.
- **Groups with a `LIMIT` past 2,000** are drained by one executor, since each would render that many rows.
- **The first query of a field on `unique-keys`** searches all folded names, once for each cached footer. A flag in the index for names that are never folded would avoid it.
- **Rows still allocate** arrays of several megabytes at once, and a slice with such an allocation can last 5-30 ms.
- **A function without a typed loop** still takes two calls for each dictionary entry.

## The suite's last full run

DuckDB had 4 threads. The suite has 53 queries. `--query-filter` selects some by name. Over the 46 that DuckDB can answer, the geometric mean of the ratio of CPU is 0.41 (0.40-0.42) on 10 million
events and 0.41 (0.41-0.45) on 1 million. The figures are CPU ms of `9f2249c`, compacted and warm: the median (range) of one run on each of three 8-core VMs on shared hosts.
The cluster, the driver and DuckDB share those cores. The run on 1 million has `--query-duration 2s`.

| query | 1 million | 10 million | DuckDB, 10 million |
|---|---|---|---|
| `count(*)` | 2 | 4 (4-5) | 3 |
| `ILIKE` | 31 | 240 (218-357) | 3,306 |
| regular expression without a literal | 91 | 803 (765-1,040) | 1,913 |
| `search('word')` | 28 | 246 (223-335) | |
| `sum`, `avg`, `min`, `max` by service | 21 | 178 (168-238) | 347 |
| `stddev` by name | 11 | 80 (74-92) | 74 |
| string functions | 66 | 617 (512-728) | 1,307 |
| `strftime` | 11 | 87 (73-104) | 805 |
| `regexp_replace` | 206 | 1,912 (1,371-2,037) | 5,018 |
| `count(DISTINCT)` by service | 34 | 275 (272-353) | 475 |
| `GROUP BY` a unique key | 72 | 564 (533-790) | 577 |
| `GROUP BY` three keys | 75 | 662 (625-840) | 854 |
| slowest traces | 57 | 422 (402-522) | 616 |
| latency heat map | 22 | 176 (165-231) | 279 |
| 100,000 sorted rows | 202 | 408 (361-542) | 1,106 |
| 100,000 newest events | 458 | 542 (367-660) | 5,501 |
| fields, with a filter | 25 | 189 (160-251) | |
| export of 500,000 events | 2,510 | 3,033 (2,683-3,190) | |

The next three are of `668157e` on a 32-core VM that ran nothing else, with `--query-duration 1s`:

| query | 1 million | 10 million |
|---|---|---|
| exact `median` by service | 32 (20-33) | 238 (216-239) |
| `GROUP BY message` | 88 (81-102) | 840 (690-1,198) |
| `SELECT *` of the 100 slowest spans | 39 (34-40) | 166 (160-178) |

On 10 million events DuckDB is cheaper in `stddev`, and in two queries that read only footers, where the fixed cost of a statement is all there is. It took 251 ms for the median, on the 8-core VMs.
Ten times the events cost about ten times the CPU or less: 7.4 times for the median, 9.5 for `GROUP BY message` and 10.1 for casts, with single runs up to 15. An export delivers about 245,000 events/s.

Other data can be slower than DuckDB: by up to 3.5 times for arithmetic on a field that holds both integers and floats, 3.7 for `list_contains` on unique arrays, 2.7 for many groups in many
small files, and 6 for conversions between times and text.
