# Query engine

## Problem

The engine must give DuckDB's results on data without a schema, at half the CPU of the better of DuckDB and VictoriaLogs, in slices of
1-2 ms so that tenants can share a core, and with results that can be cached per file. The peers, measured earlier on 6 million logs with 4 threads
(CPU ms for the nine queries below, the better of the two): 72, 510, 580, 15, 350, 890, 15, 240, 300. VictoriaLogs won the two
lookups and the newest-first search. Hand-written loops over dictionary codes had reached 133 million rows/s for a filtered count and 27 million for a
substring search, where decompression is the floor.

## Decisions

These were reasoned, not measured against an alternative.

**A hand-written parser.** Dotted names that contain keywords (`order.id`, `items.0.end`), a depth limit and a position on every node
all cut across the grammars of the MySQL and PostgreSQL parsers for Go. Operators, `CASE` and `CAST` become calls, so the later stages know one node.

**Every vector is a dictionary with codes.** A function has one scalar implementation and runs once per entry; the result shares the codes. With
several columns it runs once per combination of codes, or once per row if that is fewer. Typed loops exist only for comparisons with a constant,
arithmetic, `time_bucket`, `NOT`, `IS NULL` and substring search. Mixed kinds need no special operators: they are a dictionary of boxed values.

**Errors are values.** Evaluating dictionary entries means evaluating values that no selected row has, so a failed cast is an `Error` value that
ends the query only when a row uses it. The same rule gives `CASE` and `AND` their short circuit with eager evaluation.

**A partial result is bytes.** It is then immutable, has an exact size, and is the same in the cache and on the wire. The price is
decoding and hashing it at every merge; see "What falls short".

**Ties are broken by content.** File and row numbers change with compaction, so rows sort by their keys, then `_time`, then a 128-bit hash
of the rendered row. Identical rows are one entry with a count, and a cursor is (key, copies returned). An offset within one timestamp would
have been simpler, but loses or repeats rows when a late event has that timestamp. Only rows tied at the limit are rendered in addition.

**Sketches.** DDSketch's stores do not report their memory, so the engine uses the library's logarithmic mapping and keeps the bins in the
multiset that also serves exact `DISTINCT`. The HyperLogLog library switches from sparse to dense at a point that can depend on the order of insertion,
which would let compaction change an answer; the engine keeps up to 512 hashes itself and then uses the library's dense sketch.

**Cancellation unwinds with a panic** that `Executor` methods recover, because it must leave sorts, the `regexp` package and the segment decoder.
Loops charge estimated nanoseconds to a meter, which reads the clock every 50 µs of estimate.

## Measurements

One core of a 32-core AMD EPYC (family 26) VM that other builds shared (load average 11-30), so the same binary varied by up to 1.8x between runs.
6 million logs and 3 million spans of the reference corpus, in compacted files of a million events, in memory, with parsed footers.
The time covers compiling, scanning and rendering, and no RPC.

    go test ./internal/query/exec -run xxx -bench . -benchtime 5x -count 3 -cpu 1 -log-count 6000000 -corpus-directory DIR

DuckDB 1.5.1 ran at the same time with one thread, on zstd Parquet that it wrote from the same events. VictoriaLogs was not run again; its figures
are the earlier ones. CPU ms, three runs each; the ratio is of the medians.

| query | first version | now | DuckDB | VictoriaLogs | ratio to the better |
|---|---|---|---|---|---|
| errors by service | 21 | 12, 15, 17 | 45, 49, 52 | 125 | 0.30 |
| count by minute and level | 158 | 47, 57, 57 | 278, 284, 301 | 690 | 0.20 |
| p99 by route | 137 | 106, 112, 113 | 291, 301, 323 | 4,550 | 0.37 |
| rare token | 7.1 | 7.4, 8.0, 8.1 | 717, 736, 757 | 15 | **0.53** |
| newest 100 with a phrase | 9.5 | 9.3, 9.4, 9.5 | 2,306, 2,307, 2,324 | 350 | 0.03 |
| substring count | 270 | 295, 295, 304 | 663, 726, 855 | 940 | 0.41 |
| one trace | 5.2 | 6.1, 6.1, 6.3 | 151, 159, 159 | 15 | 0.41 |
| top 10 users | 221 | 123, 127, 139 | 134, 163, 185 | 1,050 | **0.78** |
| distinct users | 155 | 110, 112, 118 | 215, 218, 228 | 840 | **0.51** |

The geometric mean is 0.30. A dashboard query over 2,000 files of 25 events, with a partial result for each, takes 15-20 µs a file.

### Each change by itself

One mechanism was switched off in each binary, and all ran at the same time. Median of three, ms.

| mechanism | query | off | on |
|---|---|---|---|
| Stopping at the top-k threshold | newest 100 with a phrase | 343 | 6.7 |
| Statistics and bloom filters (`DisableIndexes`) | one trace | 92 | 5.0 |
| A bucket from the row group's time bounds | count by hour | 51 | 4.9 |
| One two-byte search over the whole dictionary, not a match per entry | rare token | 21.8 | 5.2 |
| | substring count | 506 | 187 |
| | `ILIKE` | 560 | 281 |
| Checking all literals of a regular expression before matching | regular expression | 653 | 333 |
| Numbering small combinations of keys, not hashing them | count by minute and level | 95 | 59 |
| Dividing only when the time bucket changes | count by minute and level | 81 | 59 |
| Typed arithmetic loops | two arithmetic aggregates | 207 | 140 |
| Prefetching 256 hash slots at a time | top 10 users | 171 | 133 |
| | top 10 messages | 1,249 | 983 |

Sizing a table once before a merge took the top 10 users with partial results from 311 to 287 ms, which is within the noise.

### Yielding

A row group's message dictionary takes about 5 ms to decompress, so the segment decoder calls a hook for each block. Over the 22 benchmark queries that report it,
the 99th percentile between yields is 1.1-2.9 ms. The longest gaps, 10-45 ms, are in the two that allocate hundreds of megabytes; their cause was not profiled.
A string function on one value cannot yield, except a regular expression match.

## What the tests found

`TestResultsEqualDuckDB` compares 300 generated queries per seed; 100 seeds compared 29,404 queries with no difference. `TestResultsAreIndependentOfLayout`
passed the same seeds. Use `-first-seed` and `-seed-count` for more.

- Sums past 64 bits were returned exactly but sorted by their nearest double. Sort keys now carry the rounding error.
- DuckDB's `substring` gave another result than the engine's for a negative length with a start past the end, and for a negative start before the beginning.
  The engine clamps the start to the string; the generator avoids the first case, and docs/sql.md lists both.

## What falls short

- **Many distinct keys.** Half of the top-10-users time is hash probes and table growth, and a fifth is decoding. With a partial result per file and two
  levels of merges it takes 278-297 ms, 1.8x DuckDB, since every level hashes every key again. Not tried: direct addressing for integers of a small
  range, sorted partial results that merge without hashing, and merging executors of one process without serializing.
- **Lookups** decompress one row group's dictionary. Going lower needs a finer index in the file.
- **Memory accounting** counts what is in use, not the spare capacity of pooled buffers (at most 64 MiB per running scan) or garbage. A chunk is charged after it is decoded.

query-speed.md follows these up with measurements through the API.
