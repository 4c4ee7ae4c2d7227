# Clustering rows by source, template and time

**Problem.** On Kubernetes logs, one pod's 57 rows read 82 of 83 row groups, since rows were grouped only inside each, by a fixed list of names.
A UUID in `LIKE` kept 23 row groups. An unordered backfill defeated time pruning. Files were larger than DuckDB's.

**Method.** A throwaway generator: 600 pods of 60 applications on 40 nodes, 29 metadata fields, 720 templates in JSON, logfmt and Java style, nanosecond times.
Files of 10,000 rows went through an intermediate and a final merge. Bytes and row groups are exact. Times are from a loaded machine and show only proportions.
The real logs are `nginx_json_logs` and `apache_logs` of github.com/elastic/examples.

## Each step, 4.1 million events

| layout | B/event | final merge, µs/event | one pod: row groups, MB | one namespace | newest 100 | 10 seconds |
|---|---|---|---|---|---|---|
| Learned keys inside each row group | 35.4 | 0.8 | 35, 115 | 35, 115 | 1, 3 | 1, 4 |
| + order by template | 33.0 | 0.4 | 35, 104 | 35, 103 | 1, 3 | 1, 4 |
| + across 1 million rows, with column filters (**chosen**) | 30.9 | 3.2 | 4, 11 | 7, 17 | 8, 27 | 10, 30 |
| across 4 million rows | 29.9 | 4.4 | 1, 3 | 4, 11 | 19, 64 | 38, 111 |

The window trades queries by source against short time ranges, about one for one: the newest 100 went from 7 to 32 ms, and a substring in 10 seconds from 24 to 205 ms.
That loss is bounded by one window, while the gain grows with the range. Minute-tier files, which dashboards read, are not clustered across row groups.

Clustering encodes full row groups a second time, which about doubles the CPU of compaction. So it applies only [where it pays](#when-to-cluster); the reference events are still copied.
A decoded window would take over 500 MB, so a merge reads the window once per output row group. That is cheap for compact inputs, in which a source's rows are adjacent. From fresh inputs it
decompresses each dictionary ten times: 6.4 µs/event, as much as both merges together. Column filters take the footer from 0.4 to 1.5 KB per row group.

## Learning the keys

A sample of 1,024 rows scores each column by how well it predicts the others. Without any key this corpus takes 58 B/event.
The first version sorted by whatever scored best. It chose `kind` for spans (21.79 B/event against 21.28) and the client address for nginx (7.00 against 6.44), because it counted
agreement between absent values and ignored what a sort does to time differences. Now a key must determine another column, and a key that is no source must have few values.
It finds `service` for the reference events. A tenant whose `service` predicts nothing else is no longer sorted; unsorted, the reference events take 4.5% more.

The template is a sum over the first 96 bytes of the letters that occur in no hexadecimal number (128 bytes: +0.2 B/event, 200: +0.3). On the Apache log, whose
neighbouring lines share a client, it cost 7.7 B/event, so it needs 8 rows per template.

## When to cluster

The first rule asked for a key that determines 8 columns. It missed journald (6), and could never hold for Loki labels, Docker or syslog. It is now an estimate, in ns of CPU per row over 30 days:

| term | value |
|---|---|
| Text that a source's query skips | 0.6 per byte of the largest column, less the source's own share and one page, times 40 queries |
| Stored bytes saved | 2,000 per byte: the entropy of each determined column, times the rate at which it changes between adjacent rows |
| The second encoding | -55 per value and -8 per byte of distinct strings, fitted to the reference and Kubernetes merges |

The 40 is an assumption: queries for one source, less those for a short time range. It was chosen so that plain log lines are clustered and the reference events are not; their logs would be from about 60.
Net gains on three seeds: Kubernetes +3,600 to +4,100, journald +7,000, lines with one label +900, and the reference tables -260 to -600.

Columns that nothing determines are added as keys if one value selects at most a quarter of the rows, which finds the program and host of syslog, and skips a level.
Among the columns that the source determines, the one whose rows share most words goes first, so that journald is ordered by program before site.

| journald, 3 million events; CPU ms of one run on a busy machine | B/event | a word per minute | a phrase |
|---|---|---|---|
| The first sample, with which some files had site and host first | 21.7 | 147 | 303 |
| Program first in every file (**chosen**) | 20.5 | 51 | 127 |

That first sample took evenly spaced rows. From an input that an earlier merge had sorted, it held each source once, and its pairs of near rows made each key appear to determine the next. It is now random.
A sorted input also hides the rate of change, so its column filters record that the estimate was positive.

The rule as a whole, in three runs of `BenchmarkMerge` on a busy machine; median (range) of ns/event, and B/event:

| final merge of | before | after |
|---|---|---|
| journald, fresh files | 2,762 (1,976-3,710); 28.2 | 2,860 (2,142-3,880); 19.8 |
| journald, full row groups | 79 (55-100); 29.0 | **1,722** (1,676-2,154); 20.0 |
| Reference, fresh files | 1,142 (787-1,627); 21.45 | 1,156 (855-1,523); 21.45 |
| Reference, full row groups | 58 (53-103); 21.42 | 68 (51-85); 21.42 |

In two pairs of ingest runs at 300,000 reference events/s, the compactors took 1.00 and 1.05 CPU-s per million before, and 1.01 and 0.96 after. All roles took 6.59 and 6.05 before, and 6.44 and 6.54 after.

## Bytes, 1.05 million events

| B/event | `cda77a7` | now | DuckDB's zstd Parquet, no index |
|---|---|---|---|
| Generated Kubernetes logs | 37.2 | 30.8 | 50.0 in arrival order; 31.4 sorted by pod and time |
| The Kubernetes workload of `zorvane bench`, 2.1 million events, first run after the tuning | 36.1 | 31.2 | 37.5 by time; 28.4 by pod and time |
| nginx, 51,462 events | 6.19 | 5.35 | 5.42 with a timestamp; 4.87 with the time as text |
| Apache, 10,000 events | 30.4 | 26.7 | 24.3 |
| Reference | 21.2 | 21.4 | |

| change | effect | kept |
|---|---|---|
| zstd default, better, best for the generated text | +1.3, +0.1, -0.4 B; best costs 7 µs/event | no, nor as a switch: 0.4 B is worth under 1 µs |
| zstd better for the Apache text | -3.4 B for about 3 µs/event | yes, where the first block saves 5% |
| Pages of 64 KiB or 1 MiB instead of 256 KiB | +0.5 B, -0.03 B | no |
| Byte-aligned differences of whole-second times | nginx -1.15 B, Apache -1.04 B | yes |
| A dictionary for those times | +1.3 B, +1.0 B | no |
| UUID and IPv4 compounds, without the UUID's short tokens | +0.3 B; reference +0.2 B. A UUID in `LIKE` reads 2 or 3 row groups, as its one token has false positives | yes |
| Templates and a column per variable (`experiments/template_columns.go`) | text 22.7 to 17.1 B/line; Apache 24.2 to 24.2 | no: other readers would not see the line |

We expected stronger zstd levels to pay. On random numbers and IDs they find short matches that cost more than the literals.

The goal of 0.8 times DuckDB is met only on the first corpus and on journald, against arrival order. Of the 30.8 B, the text takes 23.3, `_time` 4.7 and the row groups' filters 2.7. Only the template split would reach 25.
The reference goal of 18.5 B is missed for the reasons in [file-format.md](file-format.md).

## CPU on the reference events

Five alternating runs of the segment benchmarks, for all of format version 2; median (range) in ns/event:

| | `cda77a7` | now |
|---|---|---|
| Write 10,000 rows | 337 (315-421) | 409 (245-429) |
| Final merge of 10 x 250 rows | 1,525 (1,434-1,673) | 1,702 (1,288-2,005) |
| Final merge into full row groups | 1,009 (767-1,232) | 1,077 (718-1,259) |
| Merge that copies | 24 (21-28) | 62 (40-75) |

Only the last difference, the sample for learning, exceeds the noise. Profiles give the new code 3% of a write and 7-8% of a final merge: about 0.1 µs of the 5.3 µs that an event costs in all.

## A zstd encoder for lines

`experiments/text-zstd` looks for matches only at separators, and takes one only if it saves bits. Blocks of 128 KiB, one run on a busy machine; B/line, and ns/line to encode and to decode:

| | Kubernetes | journald | Loki |
|---|---|---|---|
| The library's fastest level (**chosen**) | 24.5; 540; 107 | 13.1; 328; 70 | 17.9; 463; 106 |
| Its "better" level | 24.3; 2,255; 126 | 12.5; 1,076; 63 | 17.0; 1,283; 95 |
| The experiment | 23.1; 1,170; 96 | 12.5; 611; 48 | 16.1; 943; 71 |

We expected 20.5 B at no more CPU. But the literals alone take 16.7 B, and comparing five candidates doubles the encoding time.

## Files by event day

A merge into the hour or final tier whose inputs span over 30 hours writes a file for each UTC day. Days of under 8,192 rows, or 1/128 of the merge, join the next. A row group of up to 6 hours
goes whole to one day, so it can still be copied. The gain was not timed.

## Not built

Single pages have no checksums, so a cold read is a whole chunk.
