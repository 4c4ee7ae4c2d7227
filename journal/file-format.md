# File format

## Problem

Stored files should be at most 22 B/event with indexes, scan at half of DuckDB's CPU, and be readable by an independent engine.
With 4,000 Zipf tenants about a third of the events first land in 250-row files, and the first write plus all compactions has a
budget of about 1.5 µs/event.

## Options, from the prototypes

Reference corpus, zstd at its fastest level, microsecond times, no filters and no checksums.

| writer | ns/event, 250 rows | ns/event, 10,000 rows | B/event, 1M rows |
|---|---|---|---|
| parquet-go's row writer | 7,732 | 5,151 | 29.9 |
| arrow-go | 9,501 | 3,810 | 26.9 |
| Parquet pages straight from dictionaries | 2,677 | 1,114 | 24.4 |
| the same, hex IDs as binary and floats as DECIMAL | 2,679 | 1,012 | 22.5 |
| custom format | 1,802 | 1,052 | 19.5 |

We chose Parquet with our own pages, since DuckDB can then check every file. No row of that table meets the budget at 250 rows,
and no Parquet row meets 22 B/event once filters are added. The decisions below close both gaps; docs/formats/segment.md has the result.

## Decisions

**Two encodings.** A file that is rewritten within a minute gets no zstd, sort or filter: 157 ns/event at 250 rows, at 112 B/event.
A small tenant's event then costs 157 + 407 (intermediate merge) + 658 (final merge) = 1.2 µs, and a large tenant's 219 + 660 + 8 per copy.
Each further final merge of row groups that are not full encodes them again, so a small tenant's third rewrite exceeds the budget.

**A private index in the footer.** `thrift.Unmarshal` took 80 µs for a 250-row file and 1.35 ms for 1M rows. The index is the last
field of FileMetaData, which other readers skip, and it has the checksums and filter locations that Parquet has no field for.
It parses in 7 µs for one row group of logs. For 28M rows in 214 row groups it is 200 KB and parsed in 0.64 ms (one run).
Since only the writer needs Thrift, and choosing bit widths and block boundaries needs control of the encoders, we use no Parquet library.

**IDs stay strings, floats stay doubles.** Binary IDs and DECIMAL would give one field different types in different files, and a streamed
merge would have to fix the type before it has seen the values. Huffman coding stores a hex digit in 4 bits anyway: `span_id`
takes 2.40 B/event, the same as in the custom format. `duration_ms` takes 1.42 against 1.35 as DECIMAL.

**The overflow column is a repeated group, not JSON.** In the prototype a rare-key scan of a JSON column was 300x slower than a column. JSON
would also repeat a 1,024-byte name for each value. With (name, kind, value) leaves, names are dictionary codes and nothing is escaped.
We did not time the scan. A new name in every event costs 0.5 µs/event at 250 rows and 1.6 µs at 10,000.

**One token filter per row group, interleaved by hash.** Parquet's own filters would cost one read per row group and column.
Stripes cost one read per file: 183 KB for the 214 row groups above. Filters and metadata take 1.05 B/event.

## Size: each change by itself

1.31M events of the reference mix in full row groups, filters included. The starting point, 21.49 B/event, sorted by (service, pod)
and rounded every bit width up to whole bytes for the entropy coder.

| change | B/event | kept |
|---|---|---|
| without sorted string dictionaries | 22.74 | no |
| dictionary instead of DELTA_BYTE_ARRAY for IDs | 22.66 | no |
| no row sort | 21.77 | no |
| sort strings by 24 bytes instead of 48 | 21.56 | no |
| RLE runs from 512 bits instead of 128 | 21.51 | no |
| exact bit widths for deltas | 21.49 | yes |
| exact bit widths for codes above 8 bits | 21.38 | yes |
| pages of 65,536 values instead of 16,384 | 21.37 | no: a one-row read would decode four times as much |
| zstd default level | 21.20 | no: a third more encode time in the prototype |
| zstd "better" level | 21.02 | no: twice the encode time in the prototype |
| sort by service only | 20.92 | yes |
| `_time` in microseconds | 20.31 | no: `_time` has one type in all files |
| all kept changes | 20.81 | |

Two guesses were wrong. The prototype favoured sorting by (service, pod), but with nanosecond times the jumps between a pod's requests
cost 0.72 B/event in `_time`, and the pod columns gain only 0.15. And byte-aligned widths did not pay above 8 bits.

The largest columns are now `message` 3.58, `trace_id` 2.75, `_time` 2.63, `span_id` 2.40, `duration_ms` 1.42 and `user_id` 1.09.
The IDs are random and near their entropy. The 18.5 B/event goal is missed by 2.3. The one large step left is a microsecond `_time` in files whose
times allow it (1.2), since no Parquet encoding can factor out the 1,000.

## Size again, after block filters

Block filters (0.34 B/event) and smaller blocks (0.05) for [lookups](lookups.md) took the same events from 20.84 to 21.23 B/event:

| `message` | `trace_id` | `_time` | `span_id` | `duration_ms` | `user_id` | `client_ip` | `parent_span_id` | other columns | token filters, metadata |
|---|---|---|---|---|---|---|---|---|---|
| 3.85 | 2.84 | 2.63 | 2.41 | 1.43 | 1.09 | 0.73 | 0.61 | 4.58 | 1.06 |

We looked for that much elsewhere, and kept nothing:

| change | B/event | why not |
|---|---|---|
| all code widths aligned to bytes | 21.33 | larger; choosing per column would gain about 0.07 |
| no code width aligned | 21.30 | larger |
| exact widths for the lengths of IDs | 21.28 | larger |
| zstd default level | 21.26 | larger, since it finds short matches in bit-packed codes |
| zstd "better" level | 21.06 | encode time |
| `_time` in microseconds where every value allows it | 20.13 | see below |

DuckDB takes a column's type from the first file unless it is given `union_by_name`. Over a microsecond file and a nanosecond file it returned
`.123456` for `.123456789`, without an error. One tenant can have both kinds, so a reader of the stored files would lose digits by default, and earlier builds
could not read the files at all. Even with that change, 18.5 is out of reach: random IDs take 6.4 B/event, and the presence bitmaps of optional fields, which
Parquet repeats in every column, about 1.3 by our estimate.

## Where the bytes are

The same events, B/event. The last column is the order-0 entropy of the codes, given the dictionary.

| column | total | dictionary | block filters | presence | lengths | values or codes | entropy of codes |
|---|---|---|---|---|---|---|---|
| `message` | 3.84 | 2.30 | 0.26 | | | 1.28 | 1.00 |
| `trace_id` | 2.85 | | 0.07 | 0.05 | 0.29 | 2.43 | |
| `_time` | 2.63 | | | | | 2.63 | |
| `span_id` | 2.41 | | | | | 2.40 | |
| `duration_ms` | 1.43 | 0.38 | | 0.08 | | 0.97 | 0.89 |
| `user_id` | 1.09 | 0.28 | | 0.10 | | 0.70 | 0.63 |
| `client_ip` | 0.73 | 0.26 | | 0.08 | | 0.39 | 0.34 |
| `parent_span_id` | 0.61 | | | 0.03 | 0.10 | 0.47 | |
| `session_id` | 0.58 | 0.38 | | | | 0.20 | 0.18 |
| `logger` | 0.52 | 0.01 | | 0.08 | | 0.44 | 0.41 |
| `http.bytes` | 0.49 | 0.05 | | 0.08 | | 0.37 | 0.32 |
| `name` | 0.42 | 0.01 | | | | 0.42 | 0.32 |
| all columns | 20.16 | 3.84 | 0.34 | 1.39 | 0.40 | 14.12 | |

The IDs are at 4 bits per digit, and the presence bitmaps within about 7% of their entropy. The codes are about 0.7 B/event above theirs. Parquet packs codes
at one width, so only zstd could take that, at the cost of decompressing pages that are now used in place.

Deltas of `_time` are multiples of 1,000 with a few hundred values, so at a width of 32 bits zstd can match whole deltas, and the type stays nanoseconds. On logs that
took 2.63 B to 2.30 at the fastest level and 1.95 at the best. But it added 71 and 733 ns per row to encoding, and 8-14 ns to a decode of 5. It was not kept,
and nothing else was found that costs no CPU.

## CPU

The machine was shared and loaded, so differences under 20% are noise. Old and new binaries ran side by side, twice each.

| change | before | after |
|---|---|---|
| 250-row write: no Snappy below 16 KiB (36% of the profile), no search for runs (13%), faster bit packing | 324-330 ns/event, 78.7 B | 175-199 ns/event, 111.8 B |
| one-row read: rank the presence bitmap instead of expanding it | 2.8-3.0 ms | 1.2-1.6 ms |
| 10,000-row write: no Snappy on hex, no hash lookups once a column has proved unique | 342-346 ns/event, 42.3 B | 267-340 ns/event, 44.8 B |

The changes within a row were not timed separately. The last row is within the noise, and so was its effect on final merges.
Dropping Snappy trades 33 B for about 140 ns, which is a gain only while storing and reading a byte costs under 4 ns. Measure
`minSnappyDictionarySize` again on a cluster whose network costs more. That was done, and Snappy now starts at 512 bytes: see [scale.md](scale.md).

A final merge has a flat profile: zstd 26%, dictionary merge 17%, token filter 16%, decoding 10%, string sort 8%.
Merging 28M rows into one file kept 79 MB of live heap. Its inputs were repeated, so that file (203 MB) and its filters are smaller than real ones.

## Not measured

Real log data, and any Parquet reader other than DuckDB.

## Cost of each operation

Reference mix of 1.31 million events, one core of an AMD EPYC VM on a busy shared host, median (range) of five runs:

    go test ./internal/storage/segment -run '^$' -bench '(Write|Merge)/reference' -benchtime 2x

| operation | ns/event | B/event |
|---|---|---|
| write 250 rows | 392 (273-446) | 77.5 |
| write 10,000 rows | 409 (245-429) | 43.7 |
| write a full row group | 1,176 (724-1,271) | 21.4 |
| intermediate merge of 10 x 250 rows | 688 (602-745) | 49.1 |
| final merge of 10 x 250 rows | 1,702 (1,288-2,005) | 31.2 |
| final merge of 10 x 2,500 rows | 1,234 (873-1,339) | 23.5 |
| final merge of 10,000-row files into full row groups | 1,077 (718-1,259) | 21.5 |
| merge that copies full row groups | 62 (40-75) | 21.4 |

Decoding a compact row group of 131,000 logs, checksum included (`-bench Decode -benchtime 0.5s`), medians:

| column | `service` | `level` | `http.route` | `duration_ms` | `user_id` | `_time` | `trace_id` | `message` |
|---|---|---|---|---|---|---|---|---|
| ns/row | 0.1 | 1.3 | 1.5 | 2.4 | 4.4 | 5.1 | 13 | 34 |

All fields of one row take 1.2 ms.

## The two encodings

| | fast | compact |
|---|---|---|
| used for | fresh segments, intermediate merges | full row groups, final merges |
| row order | arrival | stable sort by the learned or named keys, and then by the template of long text |
| strings | dictionary | sorted dictionary; DELTA_BYTE_ARRAY if each value occurs in about one run, as IDs do, or is long text with few repeats |
| numbers | DELTA_BINARY_PACKED integers, PLAIN floats | sorted dictionary if at most 3/4 of the values are distinct; otherwise, and for `_time`, as in fast |
| codec | Snappy for dictionaries from 512 bytes, except hexadecimal ones | zstd, except for very small chunks; a stronger level for long text if that saves 5% |
| token filter | none | from 128 KiB of decoded data |

In a full row group, and in a file with several, every chunk uses zstd, since some readers need one codec per column.
With `--compress-packs`, a fast chunk of at least 2,048 values or 4 KiB of strings uses zstd, and DELTA_BYTE_ARRAY for IDs.

A merge keeps time outliers out of the other rows' range: they go to a second file, or to row groups of their own. Take the
range of the central 80% or so of the rows, and extend it on each side by its own length, or by 10 minutes if that is more.
A row outside it is an outlier.
