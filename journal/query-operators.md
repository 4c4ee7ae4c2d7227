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

## What falls short

- **Large results cross processes.** A spilled section or a rendered row is copied about five times between the scan and the reply, each time into fresh pages. DuckDB copies nothing. This is most of the
  gap for a unique key, long keys, medians and exports.
- **Ten times the data** costs 22 times the CPU when grouping by message, 17 times for a median and 11.5 times for a unique key or three keys. The work per row is constant, but only the larger
  run outgrows the heap that a worker keeps. In runs of a few selected queries, on another VM, the first two cost 860-1,080 and 270-310, not 2,190 and 540. We did not count page faults on those VMs.
- **A large `LIMIT`** renders each row that is among the first so far in its file: by estimate, ten times as many as the result has. A threshold across files would make a file's partial result uncacheable.
- **An export is serial**: one collector renders each page, and the gateway asks for the next page after it has written one. Overlapping those two would double the gateway's memory.
- **The coordinator merges partitions in one goroutine**, so the wall time of a query with millions of groups is about half of its CPU time.
- **Rows still allocate** arrays of several megabytes at once, and a slice with such an allocation can last 5-30 ms.
- **A function without a typed loop** costs about 40 ns for each dictionary entry.
