# Reading for incident queries

**Problem.** The nine reference queries repeated their literals, and so hid what a first lookup costs. On Kubernetes logs with a new pod, word or UUID in each query,
`cda77a7` took 2.4 times the better peer's CPU and 7.3 times its wall time, with a worst query of 69. [Clustering](clustering.md) alone gave 1.7 and 4.9, with a worst of 16.

**Method.** `zorvane bench --queries incident`, as in [the earlier figures](earlier-figures.md#queries), first with `7054363`. Single changes were measured on 4 million events on a busy machine, one run each,
so only large differences of CPU count. A first version took VictoriaLogs' CPU from its metrics, less its idle use, and got negative times; it now reads the process's clock.

## The least work

The least values and the round trips are derived, for 8 million events at 24.5 stored bytes per line and 4.7 per time. A pod, drawn by its traffic, has 0.8% of the rows. A round trip takes 25 ms, and the slowest of many about 70.

| queries | least MB | read cold, MB | least round trips | made |
|---|---|---|---|---|
| A source's substring or JSON levels | 1.6 | 27 | 2: footer, data | 2, or 3 if the text has a whole token |
| A source's 5 minutes, newest 200 or context | under 0.1 | 17-34 | 2 | 2 or 3 |
| A group's substring | 17 | 32-41 | 2 | 3 |
| A UUID, by `LIKE` or token | 0.04: one page | 3.3-5.6 | 3: footer, filter, data | 3 |
| An absent UUID | 0.002 | 0.3 | 2 | 2 |
| An address | 1: 27 pages | 57-75 | 3 | 3 |
| A word, counted or per minute | about 15: its pages | 89-119 | 3 | 3, or 4 with times |
| The newest 100 with a word | about 2 | 31-51 | 3 | 8 or more: batches of 1, 4 and 16 row groups |
| A phrase of common words, `ILIKE`, an extraction | 196 | 190-197 | 2 | 3 |
| Errors in 15 minutes; a prefix per minute; a host's lines | 9; 1; 0.6 | 26; 6; 0.6 | 2 | 2 or 3 |
| Bytes in 5 minutes | 18 | 103-154 | 2 | 3 |

The unit of a read is a chunk of 2.7 MB, because pages have no checksums of their own. That costs 32 ms of a cold query, and nothing of a warm one.
Warm, the limit is zstd: about 90 ns per line in a searched page, and 55-65% of the profile of each query on text. The peers decompress the same lines, so a scan of all of them stays near half of the better one's CPU.

## Each change

| change | query | CPU ms before | after | cost |
|---|---|---|---|---|
| Selections reach the search; conjuncts run by the bytes that they read | a source's substring | 402 | 9.4 | |
| | a group's substring | 399 | 91 | |
| Probes run on each file's worker; a second lookup reads the whole filter; chunks are found in cached row groups | a UUID | 87, in 122 ms | 4.2, in 3.2 ms | A call per worker; filters take cache space |
| The finder in AVX2: 15 GB/s against 2.1 | a word | 124 | 102 | 45 lines of assembly |
| That, and all parts of a phrase are found before a line is normalized | an address | 81 | 57 | |
| The finder for `LIKE` and for a pattern's prefix | an extraction | 1,425 | 1,097 | |
| A decode copies only the selected strings | bytes in 5 minutes | 1,275 | 710 | |
| A second hash for words, so 2% of false pages in place of 15% | a word | 102 | 55 | Under 0.1 B/event |
| A line is parsed only if it has a spelling of the level | `search('level:error')` | 3,440 | 1,195 | |
| One loop for wide time differences | 16,384 times, µs | 62-67 | 25-36 | |

The first three rows were measured together, and each is credited with the queries whose profile it removed. Snappy dictionaries of fresh files are now split like those of zstd, equal time buckets are joined,
and gjson validates short JSON. The last two were 40% of their queries' profiles; none of the three was timed alone.

All together, with clustering, against `cda77a7` on an idle 32-core machine: median (range) of warm CPU ms over three alternating runs.

| | `cda77a7` | `3aaeb34` |
|---|---|---|
| Geometric mean of 19 Kubernetes queries | 306 (276-326) | 64 (58-71) |
| A source's substring | 1,642 (1,421-1,765) | 25 (24-33) |
| Bytes in 5 minutes | 650 (564-708) | **1,148** (873-1,175) |
| Geometric mean of the nine reference queries | 68 (63-77) | 57 (54-59) |
| Rare token; one trace | 24; 33 | 8.7; 13 |
| Substring count | 274 (253-285) | 227 (212-244) |
| Errors by service | 18.8 (15.6-19.3) | **19.9** (19.0-20.5) |
| Count by minute and level | 93 (92-96) | **96** (96-98) |
| p99 by route | 136 (128-186) | **145** (141-158) |
| Newest 100 with a phrase | 47 (41-65) | **59** (40-62) |
| Top 10 users; distinct users | 127 (126-135); 120 (116-122) | **135** (128-143); **123** (108-131) |

## What failed

- **Probing on the coordinator** ([lookups.md](lookups.md)) was right only for a repeated literal. The row group of a new one is in another worker's cache.
- **The first budget for whole filters**, 32 MB a query, was below the 39 MB filter of a full-size file. The run on a billion events showed that. A larger budget alone would be spent again by every
  lookup of a tenant whose filters exceed the cache, so they must also fit. That tenant gains nothing: 230-380 ms of CPU for a UUID by token, before and after.
- **The fixed cost of a statement** rose from 1.9-2.1 to 5.2-5.6 ms of CPU, and from 1.9 to 4 ms, between two builds that differ by [gRPC and etcd's own read](rpc.md), among other changes. Half of that is in the metastore.
  VictoriaLogs answers a lookup in 2.3 to 3.7 ms, so this cost alone rules out half of its wall time.
- **Short time ranges on clustered files.** A page holds one pod's whole window, so five minutes decompress every window that they touch. The benchmark loads an hour in seconds through three writers,
  and merges follow commit order, so windows overlap: 3.7 million rows were scanned for 600,000.
- **Wall time of scans.** On 8 cores, a development cluster has three workers of two CPU slots, and ten files hash unevenly, so a scan uses about 4 cores and the peers 6 to 7.
- **Words in fresh files.** Their row groups hold every pod, so most pages have the word.
- **The journald corpus was not clustered.** Its source determines fewer than the 8 varying text columns that clustering asked for, so a source's query decompressed every row group.
  An [estimate of gain and cost](clustering.md#when-to-cluster) has replaced that rule.

## Second pass

Ratios to the better peer, as medians of three seeds. The two builds ran on different VMs, so only large differences count: on Kubernetes logs, `length()` explains a tenth, and much of the rest may be noise.

| corpus | CPU, `7054363` | `9501895` | wall time, `7054363` | `9501895` |
|---|---|---|---|---|
| Kubernetes | 0.57 (0.43-0.78) | 0.40 (0.38-0.49) | 0.82 | 0.54 |
| journald | 1.7 (1.7-1.8) | 0.64 (0.56-0.81) | 2.1 | 0.74 |
| Loki, not used for tuning | | 0.52 (0.44-0.56) | | 0.78 |
| Reference | 0.28 (0.28-0.39) | 0.28 (0.24-0.31) | 0.55 | 0.60 |

Each change, on 3 million journald events on a busy machine, one run each:

| change | query | CPU ms before | after | cost |
|---|---|---|---|---|
| `length()` reads the stored lengths of pages without multibyte characters; measured with the new key order | bytes in 5 minutes | 396 | 152 | A pass over the text in compaction |
| A phrase is found whole in a page of ASCII without escapes, not by its rarest token | an address | 203 | 116 | A pass over each searched page |
| A pattern starts after the prefix that the finder has compared | an extraction | 1,103 | 908 | |
| A candidate of `LIKE '%text%'` within one string is a match | an extraction | 800-943 | 710 | |

What still misses:

| miss | profile | roofline |
|---|---|---|
| Queries for one small source or host: 1.1 to 5 times VictoriaLogs | Repeated without a pause, a lookup that reads nothing takes 3.8 ms of CPU: coordinator 1.1, metastore 1.0, two other workers 0.8, gateway 0.5, catalog 0.4. A third of the workers' part is futex and socket calls, and 8% is compiling; nothing else stands out, and it was not reduced | VictoriaLogs answers the cheapest in 3 ms in one process, so half of that is below our fixed cost |
| Scans of text: 0.4 to 0.75 | zstd is 50-70%, of which a fifth builds tables for its 64 KiB blocks | About 1.5 GB/s of decompression. A cache of decompressed pages would need 7 times the memory, and would fit the benchmark but not a real day; it was not built |
| Wall time | Scans use 4 of 8 cores, as above | CPU / 8 |
| Uncompacted files: 0.85 to 1.5 | Not profiled again. Every row group holds every source | Clustering them would encode each row a third time |
| Bytes: 0.89 of DuckDB on Kubernetes logs, 1.11 on Loki's | Kubernetes: text 23.4, `_time` 5.05, other columns 0.2, filters and footers 4.9 B/event | Without any index, about 0.8 |

## Third pass

zstd or Snappy was 55-75% of each query on text, and [a better encoder](clustering.md#a-zstd-encoder-for-lines) saved at most a third of that. So workers now cache decompressed blocks, which the second pass
had rejected: an incident searches the same minutes many times. A block enters at its second use, dashboards bypass the cache, and a query whose text would not fit may fill only 1/64 of it.

Geometric mean of the 20 Kubernetes queries on 8 million events, CPU ms / wall ms, for each of three seeds. The builds ran once each, in turn, and also differ by a lower fixed cost per statement.

| | warm | uncompacted, warm | cold | uncompacted, cold |
|---|---|---|---|---|
| `d11051c` | 39 / 20, 44 / 20, 37 / 17 | 91 / 27, 82 / 24, 83 / 24 | 227 / 231, 274 / 246, 247 / 230 | 684 / 325, 667 / 343, 682 / 312 |
| `34fa797` without the block cache, first seed | 39 / 17 | 82 / 23 | 253 / 236 | 581 / 302 |
| `34fa797` | 29 / 13, 36 / 16, 26 / 11 | 54 / 16, 60 / 18, 53 / 16 | **336 / 249, 340 / 256, 334 / 250** | 584 / 320, 624 / 298, 599 / 322 |

**Cold queries take a third more CPU once the cache is full,** although they bypass it. That was not profiled. Probably the larger heap is collected less often, so read buffers get new pages.

Single changes, on a busy machine, one run each:

| change | gain | cost |
|---|---|---|
| The block cache | The last two rows above | 1 GiB per worker, and the cold CPU |
| Merges take their inputs in order of event time | Rows scanned for 5 minutes of 4 million: 3.8 to 2.1 million; for the newest 100 with a word, 2.0 to 0.75 million. The two loads differed | |
| Small chunks are adjacent | Cold reads for errors in 15 minutes: 20 to 11 per million rows scanned | |
| A random UUID has two filter entries, not three | Kubernetes 34.38 to 33.44 B/event, journald 20.12 to 19.74, Loki 25.05 to 24.69 | `LIKE` with only its middle excludes less |

`length()` on dictionaries and a prefetch in the finder were not timed alone. In four alternating runs, a final merge took 2,316-2,784 ns per Kubernetes event before and 2,137-2,825 after; for reference logs, 782-857 and 720-954.

| remaining miss, Kubernetes | profile | roofline |
|---|---|---|
| A source's substring: CPU 1.1 | Each new source misses the cache; zstd is 55% | 100 ns per line of each page that it touches |
| A source's whole events: CPU 1.3 | `memmove` is 36%, in about eight copies of the reply | Two copies |
| A host's lines, top errors: wall time 1.6, 1.1 | The host is in every row group; for the errors, decoding `_time` is half | About 3 ms for a statement that reads nothing, which is the peer's whole time for the host |
| Bytes: 0.88 | Text 24.5, `_time` 4.6, filters 4.15, the rest 0.2 | 0.78 without any filter |

## Fourth pass

All of this ran on 8 cores of a busy 32-core VM, where equal runs differ by up to a third. The changes were developed on Kubernetes logs and reference events, not on Loki's.

Two corrections to the benchmark came first. DuckDB ignores the CPU affinity, and started 32 threads on 8 cores; it now gets 8. And each of the seven reference scans now has a new start time.

| change | gain by itself | cost |
|---|---|---|
| The coordinator places large files by load if a query has under 32 per worker, and records where (`placement.go`) | The workers' memory went from 2.2, 2.2 and 1.4 GB to 1.9 each. Wall ms of two runs: a phrase 67, 59 to 54, 54; an extraction 212, 194 to 165, 175. No change of the mean | 16 MiB. A new coordinator reads the moved files once more |
| The row groups of one clustering window are one batch | Cold newest 100 with a word: 535 to 326 ms, one run. Warm: no change | A LIMIT that one row group could fill reads up to 16 |
| Differences are decoded with AVX2 | 32 values of 36 bits: 57 to 19 ns. The scalar loop was 23% of the top errors | 50 lines of assembly |
| The block cache does not raise the collector's heap goal | Measured with `GOGC=30` in its place, two pairs: page faults of the cold runs 760,000 to 310,000, their CPU 557, 552 to 523, 482 ms, and a worker's memory 1.7 to 1.05 GB | As many collections as without the cache |
| New pages of an aggregation's state are written first | p99 by route, uncompacted: 393-457 to 173-210 ms, while `cda77a7` went from 426-480 to 258-402 in the same two series | A store per page |

The third pass had guessed right about cold queries beside a full cache: page faults were 15% of a profile of cold and warm runs. The last row is a page fault too. A counter in a new page is read first,
which maps the zero page, and the write then interrupts every processor. Both gains shrink once a heap has stopped growing.

**Splitting each large file over all workers** would balance better than placement, but multiplies the reads of footers and filters, also for a tenant whose thousand files hash evenly. It was not built.
**One worker** with the cores and caches of three took 27-30 ms of CPU and 10-11 ms of wall time in the mean, against 36-37 and 13.

### Huge pages

`experiments/huge_page_heap.go.txt` makes the heap eligible for transparent huge pages. On a heap that had stopped growing, repeated warm queries took 20 ms of CPU against 29. But in two pairs of whole runs, cold queries on compacted
files took 17-19% more, warm ones on fresh files 8-9% less, and warm ones on compacted files 33% more and 15% less. The first touch of a huge page seems costly in this VM. It was not kept; a host can enable them for all memory.

### Against `cda77a7`

The nine reference queries, warm, in three alternating pairs of new clusters with `--query-runs 16`. Median (range) of CPU ms / median wall ms:

| query | uncompacted: `cda77a7` | now | compacted: `cda77a7` | now |
|---|---|---|---|---|
| errors by service | 27 (19-30) / 7.4 | 21 (20-25) / 6.5 | 20 (17-22) / 7.1 | 17 (17-21) / 6.5 |
| count by minute and level | 72 (64-79) / 17 | 49 (48-57) / 12 | 77 (76-86) / 25 | 53 (52-57) / 15 |
| p99 by route | 342 (258-402) / 92 | 181 (173-210) / 45 | 80 (77-83) / 26 | 84 (79-90) / 25 |
| rare token | 36 (26-42) / 29 | 30 (24-32) / 5.9 | 35 (30-39) / 87 | 9.2 (8.7-11) / 5.8 |
| newest 100 with a phrase | 58 (56-65) / 21 | 29 (29-37) / 13 | 55 (40-58) / 40 | 27 (25-35) / 18 |
| substring count | 235 (192-284) / 48 | 69 (58-79) / 14 | 228 (205-231) / 63 | 60 (58-71) / 15 |
| one trace | 21 (13-25) / 7.8 | 23 (15-24) / 8.8 | 53 (35-60) / 121 | 10 (9.0-12) / 6.7 |
| top 10 users | 180 (136-182) / 63 | 145 (135-165) / 56 | 104 (82-106) / 46 | 86 (85-100) / 42 |
| distinct users | 194 (137-208) / 72 | 161 (140-179) / 53 | 93 (76-108) / 39 | 78 (75-91) / 34 |
| geometric mean | 87 (65-94) / 29 | 55 (52-65) / 16 | 69 (56-71) / 38 | 35 (34-40) / 15 |

Two medians of CPU are higher, both with overlapping ranges: the compacted p99 by 5%, and the uncompacted trace by 13%, with 1 ms more wall time. Before pages were written first,
three other pairs had the compacted p99 15-60% higher, which is how that change was found. Over 60 further runs it took 122 ms against 144 even then, so the first runs probably pay for filling the block cache.

**Older files.** `cda77a7` stored 1,171,250 events: compacted reference and Kubernetes events, and fresh files. A digest of `SELECT *` over all of them was the same from that release, from this build,
and after this build's compaction. This build's answers to the 29 queries on those files equalled DuckDB's.

### What still misses

| miss | profile | roofline |
|---|---|---|
| A host's lines, a source's prefix, one trace, and at times a UUID: up to 4 times VictoriaLogs | For a host, the workers spend 32% in row groups, 15% in the scheduler, 9% allocating and 4% compiling; no product function has 3% | A statement that reads nothing takes 3-5 ms here, and the peer 2-6 ms for the whole query. A trace is two statements. Half of the peer's time is below one statement |
| A source's substring, JSON levels or whole events: CPU 1.0 to 1.8 | A substring: the finder is 10% of the workers' CPU, and scans of row groups 32%. Whole events: rendering 20%, transfers 12%, `memmove` 13% | The fixed 4-8 ms of CPU is a third to all of the peer's total |
| Uncompacted logs, warm: 0.6 to 0.9 | The finder and `IndexByte` are 25%, and decompression 7% | A source's rows are in every page, so its query searches all text where the peer searches 1%. Clustering fresh files would encode each row a third time |
| Cold: 4 to 15 times a warm peer's wall time, about as before | Fresh files: decompression 35%, wake-ups 10%, checksums and socket copies 5%. A host's lines: 121 requests for 0.5 MB, at 1.4 ms each on the workers and 1 ms in the store | Two or three dependent rounds, each as slow as its slowest request, about 70 ms. Fewer requests need another layout |
| Bytes: 0.87 of DuckDB's on Kubernetes logs, 1.1 on Loki's; 21.6 per reference event | As in the third pass, and in [file-format.md](file-format.md#where-the-bytes-are) | Kubernetes 0.78 without any filter. Random IDs take 6.4 B of a reference event, and microsecond times would save 1.2 |

## Fifth pass: cold chains

A log of each read's start and end, on Kubernetes logs, showed where cold queries wait. A round takes 45 ms for 4 footers, and 70-100 ms for a few chunks of 2.7 MB. The fixed cost of a request is no lever:
the S3 client is 9% of the workers' profile, and 30-40 ms of a cold query's CPU is the idle cluster during its wall time.

| chain | change |
|---|---|
| A source's query read the token filters, although the footer had left one or two row groups | A first open skips them if the footer has excluded at least as many as those two, and the worker has up to 8 such files |
| A search with a `LIMIT` scanned one file, then 8, then 64, each in two or three rounds | After 10 ms without a result, the window takes its next step early, up to 4 million rows. Tasks that the result no longer needs are cancelled |
| A column of 200 bytes took a round of its own, because the searched text was an output too and so counted against the limit | Only chunks that the filter does not read count, and the limit grows with those that it does |
| `_time` was read before the text, to cut a row group that overlaps the range | Both are read at once if there is no other filter |

Without the cancellation, the early step still took two rounds in a simulation, and with it one. The query had waited for the files that it started in vain.

The nine queries that these touch, on 3 million of Loki's logs, in three alternating pairs with a new seed each, on 4 cores of a busy VM. Geometric means of cold wall ms; the four changes were not timed apart:

| | uncompacted, before | after | compacted, before | after |
|---|---|---|---|---|
| Each run | 261, 270, 249 | 215, 218, 197 | 185, 165, 157 | 139, 146, 147 |
| CPU ms of each run | 209, 199, 178 | 192, 217, 190 | 75, 70, 77 | 72, 68, 76 |
| Newest 100 with a word, first two pairs | 609 | 425 | 365 | 188 |
| A source's newest 200 | 335 | 187 | 118 | 99 |
| 50 lines of context | 303 | 177 | 154 | 106 |
| Bytes by group | 211 | 159 | 211 | 157 |

Warm CPU was 6-27% higher in each of those pairs, also for queries that no change touches, while the machine's load rose. Seven further runs on the same files, in mixed order, took 7.7-9.3 ms before and 8.4-9.8 after.
So a cost of a few percent is possible. Over all 20 queries, one run each, the cold mean went from 223 to 201 ms before compaction, and stayed at 160 after it, while the load went from 20 to 35.

**The roofline** is two rounds, the footer and the data, or about 110 ms. The better peer's mean is 20 ms from its page cache, so no change of the reads brings the cold ratio under 5. A second copy of each small read would, by the profile's
distribution, save about 45 ms of 180 for twice the requests. It was not built.

## Sixth pass: against 0.2.0

Cold ratios of 3.1 and 8.2 on Loki's logs looked like a regression from the gate's 1.7 and 6.0. **The corpus and the number of cores decide those ratios, and the build hardly does.** Clusters of 0.2.0 and of the current build
held the same events, and answered the same queries in turn, on 3 cores of a VM whose load was 80 to 150. The ratios use one run of the peers on those events and that seed, in which the answers were compared too.
Geometric means over the compacted files, for each of three runs:

| corpus | state | build | CPU ms | wall ms | CPU ratio | wall ratio |
|---|---|---|---|---|---|---|
| Reference, 10 million | cold | 0.2.0 | 150, 210, 174 | 178, 201, 198 | 1.0, 1.4, 1.2 | 2.9, 3.2, 3.2 |
| | | now | 194, 192, 161 | 185, 188, 169 | 1.3, 1.3, 1.1 | 3.0, 3.0, 2.7 |
| | warm | 0.2.0 | 41, 31, 21 | 25, 19, 14 | 0.27, 0.21, 0.14 | 0.41, 0.31, 0.22 |
| | | now | 34, 32, 34 | 21, 19, 20 | 0.23, 0.21, 0.23 | 0.33, 0.30, 0.33 |
| journald, 2 million | cold | 0.2.0 | 132, 98, 90 | 195, 177, 171 | 6.2, 4.6, 4.2 | 18, 16, 16 |
| | | now, before the change below | 95, 103, 85 | 160, 163, 160 | 4.5, 4.8, 4.0 | 15, 15, 15 |
| | warm | 0.2.0 | 9.2, 9.7, 7.0 | 6.7, 7.3, 5.1 | 0.43, 0.45, 0.33 | 0.62, 0.67, 0.48 |
| | | now, before the change below | 8.1, **11.1, 10.8** | 5.9, **7.6, 7.5** | 0.38, 0.52, 0.50 | 0.54, 0.71, 0.70 |

A cold query's wall time is round trips, so a small corpus, on which the peers are quick, has a large ratio. Uncompacted files were not compared.

**The cheapest warm queries may cost a tenth more than in 0.2.0.** About 900 of them took 33%, 4% and 15% more CPU in three pairs, in gateways, catalogs and workers alike. An idle cluster takes 0.21-0.22 cores against 0.18-0.19, and
the increase is in gateways, workers and deduplicators. Its profile is mostly the scheduler's wake-ups. Neither was reduced.

The CPU of cheap cold queries is flat too. The roles that only idle meanwhile are about 30%, and the object store 15%. Of the workers' and the store's profile, decompression and page faults have 9% and 8%, and the S3 client 13%.

A log of the reads showed one avoidable round. An aggregation over one source read the source's column, and only then the text, although the footer had left one row group. A first open that leaves at most two row groups, and at most
half of the file's, now fetches both at once. Cold wall ms on 2 million of Loki's logs, with the change made on journald's, as medians of 10 literals in three alternating pairs:

| query | before | after | MB before | after |
|---|---|---|---|---|
| A source's JSON levels | 161, 180, 219 | 146, 143, 136 | 7.6 | 8.5 |
| A source's prefix per minute | 116, 138, 121 | **126**, 128, **136** | 3.1 | 3.0 |
| An address by group | 171, 182, 199 | **180, 209**, 172 | 7.9 | 8.5 |
| A source's substring | 98, 97, 98 | 91, **98, 105** | 3.1 | 3.2 |

So one query of the twenty gains. The others make two or three rounds, each as slow as its slowest read. Two changes were rejected without a trial:

- **The filters in the footer's read** would save a round only in files as small as the benchmark's. A full file's filters have 39 MB.
- **Pieces of 1 MB in place of a read of 3.5 MB** would save 29 ms of transfer, and lose about 18 ms to the slowest of four requests.

## Summaries against an inverted index

`experiments/lookup_indexes.go` builds each design over 4 million compacted Kubernetes events in 5 files, which stand for a day, and counts what a lookup of one token reads before the data.

| design | B/event | build, ns/event | reads, KB: present | absent |
|---|---|---|---|---|
| Striped filters of row groups (**chosen**) | 2.66 | | 10, 154 | 10, 154 |
| + a filter per file | +2.30 | 29 | 7.1, 33 | 5.1, 2 |
| + a filter per day | +2.07 | 54 | 11, 154 | 1.1, 1 |
| An inverted index per day, to row groups | 3.86 | 199 | 3.0, 39 | 2.0, 16 |

journald and Loki rank them the same. Summaries help mainly with absent tokens. The index is the better design for many files, since its reads do not grow with them, but it adds bytes and compaction CPU,
which both miss their targets, and the filters meet the target for lookups. Each file's range of sources would skip no file in any of the three corpora, and an exact set at most 0.1%, so the catalog has no key ranges.
Their sources never end, however; short-lived pods were not measured.

## Not built

These are computed, not measured. On a billion events in 72 files, a cold lookup takes three round trips and 230-350 ms.

| design | gain | cost |
|---|---|---|
| Block filters of 8 bits per token | An address about 3 times cheaper | 1 B/event, which 30 days of storage make worth about 400 such queries on the same events |
| Pairs of words as tokens | Phrases as selective as words | Hashing every word of every line in compaction, where repeated ones are now skipped |

**Cold scans.** Two columns of a billion rows took 1.9-2.0 s cold and 0.13 s warm, with 11-13 and 1 ns of CPU per row. Each read costs about 0.7 ms on the worker and 0.9 ms in the bundled store, and there is one or two per row group.
A reference aggregation took 39 ns per row of the workers' CPU cold, and 20 warm. So requests, not bytes or decoding, limit a cold scan. Fewer need a layout in which a column is contiguous across row groups.

## The comparison by query

The runs of [the earlier figures](earlier-figures.md#beside-duckdb-and-victorialogs), as geometric means. The first run is of `33de61e`, and the second also writes new pages first. CPU ms / wall ms:

| query | uncompacted, cold | uncompacted, warm | cold | warm | DuckDB | VictoriaLogs | warm ratio |
|---|---|---|---|---|---|---|---|
| **Kubernetes** | | | | | | | |
| source, substring | 1,281 / 322 | 93 / 22 | 289 / 201 | 28 / 10 | 3,617 / 579 | 18 / 11 | 1.5 / 0.92 |
| group, substring, by source | 1,261 / 292 | 279 / 57 | 420 / 219 | 145 / 36 | 3,668 / 560 | 230 / 43 | 0.63 / 0.82 |
| source's 5 minutes, whole events | 393 / 453 | 60 / 28 | 182 / 204 | 33 / 17 | 407 / 90 | 28 / 31 | 1.2 / 0.57 |
| source's newest 200 | 365 / 398 | 30 / 14 | 306 / 213 | 15 / 7.9 | 3,684 / 568 | 41 / 27 | 0.37 / 0.29 |
| 50 lines of context | 301 / 362 | 23 / 11 | 225 / 188 | 13 / 6.5 | 228 / 71 | 42 / 31 | 0.30 / 0.21 |
| source's JSON levels | 1,102 / 290 | 62 / 18 | 273 / 243 | 28 / 8.7 | 3,465 / 531 | 24 / 8.8 | 1.2 / 0.99 |
| UUID by LIKE | 776 / 207 | 199 / 6.4 | 170 / 152 | 10 / 7.1 | 3,759 / 566 | 32 / 5.7 | 0.32 / 1.3 |
| UUID by token, whole events | 793 / 214 | 16 / 7.9 | 156 / 160 | 12 / 6.2 | 3,882 / 593 | 30 / 5.3 | 0.40 / 1.2 |
| absent UUID | 772 / 208 | 14 / 6.3 | 150 / 139 | 7.8 / 5.1 | 3,773 / 565 | 30 / 5.2 | 0.26 / 0.98 |
| address by group | 975 / 218 | 92 / 24 | 487 / 240 | 76 / 20 | 3,818 / 553 | 2,112 / 313 | 0.04 / 0.06 |
| word in all fields | 1,414 / 297 | 200 / 45 | 515 / 233 | 71 / 19 | 3,743 / 563 | 181 / 32 | 0.39 / 0.59 |
| word per minute | 1,378 / 337 | 143 / 32 | 547 / 268 | 56 / 16 | 4,130 / 638 | 161 / 30 | 0.35 / 0.53 |
| newest 100 with a word | 524 / 512 | 59 / 23 | 205 / 330 | 25 / 15 | 4,690 / 704 | 296 / 58 | 0.08 / 0.25 |
| sources with a phrase | 2,563 / 504 | 485 / 100 | 1,500 / 347 | 316 / 61 | 4,021 / 593 | 2,144 / 314 | 0.15 / 0.19 |
| ILIKE by application | 2,421 / 465 | 246 / 55 | 1,660 / 371 | 173 / 35 | 13,009 / 1,769 | 4,335 / 650 | 0.04 / 0.05 |
| extracted maximum | 3,542 / 646 | 958 / 200 | 2,653 / 508 | 879 / 174 | 5,089 / 705 | 3,909 / 582 | 0.22 / 0.30 |
| top sources of errors | 234 / 130 | 27 / 12 | 152 / 131 | 20 / 8.5 | 75 / 17 | 50 / 9.9 | 0.40 / 0.86 |
| host's lines by source | 626 / 236 | 35 / 12 | 329 / 212 | 15 / 6.9 | 68 / 13 | 15 / 4.6 | 1.0 / 1.5 |
| source prefix per minute | 777 / 256 | 42 / 15 | 197 / 193 | 16 / 7.1 | 213 / 34 | 19 / 7.1 | 0.83 / 1.0 |
| bytes by group | 442 / 222 | 49 / 20 | 361 / 216 | 39 / 14 | 370 / 78 | 342 / 54 | 0.12 / 0.25 |
| **Loki** | | | | | | | |
| source, substring | 973 / 250 | 56 / 14 | 114 / 128 | 11 / 5.1 | 1,347 / 186 | 7.6 / 5.2 | 1.5 / 0.97 |
| group, substring, by source | 1,070 / 243 | 228 / 52 | 633 / 185 | 153 / 40 | 1,352 / 183 | 339 / 103 | 0.45 / 0.39 |
| source's 5 minutes, whole events | 193 / 326 | 18 / 9.1 | 80 / 181 | 8.6 / 6.3 | 145 / 34 | 6.4 / 6.3 | 1.3 / 1.0 |
| source's newest 200 | 201 / 326 | 13 / 6.3 | 59 / 182 | 4.9 / 3.5 | 1,255 / 168 | 30 / 23 | 0.16 / 0.16 |
| 50 lines of context | 196 / 341 | 8.6 / 5.5 | 63 / 147 | 4.7 / 3.6 | 161 / 47 | 45 / 43 | 0.10 / 0.08 |
| source's JSON levels | 786 / 227 | 50 / 14 | 188 / 187 | 18 / 6.5 | 1,301 / 189 | 17 / 13 | 1.1 / 0.52 |
| UUID by LIKE | 610 / 206 | 138 / 6.1 | 118 / 175 | 5.3 / 3.4 | 1,536 / 209 | 13 / 4.4 | 0.40 / 0.77 |
| UUID by token, whole events | 606 / 220 | 14 / 5.8 | 120 / 160 | 4.3 / 2.8 | 1,643 / 221 | 14 / 4.7 | 0.32 / 0.60 |
| absent UUID | 617 / 197 | 12 / 5.4 | 92 / 106 | 3.7 / 2.4 | 1,582 / 211 | 11 / 2.3 | 0.35 / 1.0 |
| address by group | 953 / 236 | 86 / 24 | 273 / 213 | 39 / 8.3 | 1,838 / 257 | 883 / 145 | 0.04 / 0.06 |
| word in all fields | 974 / 244 | 71 / 18 | 244 / 193 | 27 / 7.0 | 1,784 / 245 | 120 / 20 | 0.23 / 0.35 |
| word per minute | 893 / 232 | 41 / 12 | 276 / 201 | 16 / 5.5 | 1,721 / 242 | 108 / 18 | 0.14 / 0.31 |
| newest 100 with a word | 1,409 / 733 | 60 / 18 | 301 / 404 | 19 / 8.5 | 1,715 / 229 | 506 / 45 | 0.04 / 0.19 |
| sources with a phrase | 1,328 / 301 | 192 / 39 | 616 / 229 | 106 / 23 | 1,887 / 277 | 477 / 74 | 0.22 / 0.31 |
| ILIKE by application | 1,231 / 270 | 112 / 25 | 535 / 181 | 54 / 12 | 6,912 / 946 | 2,323 / 346 | 0.02 / 0.04 |
| extracted maximum | 2,483 / 479 | 1,091 / 208 | 1,828 / 397 | 1,091 / 214 | 2,851 / 390 | 2,102 / 315 | 0.52 / 0.68 |
| top sources of errors | 143 / 127 | 20 / 8.3 | 150 / 123 | 20 / 8.7 | 58 / 12 | 114 / 22 | 0.34 / 0.70 |
| host's lines by source | 382 / 166 | 21 / 7.5 | 128 / 135 | 11 / 5.5 | 47 / 8.4 | 3.8 / 1.4 | 2.8 / 3.9 |
| source prefix per minute | 452 / 152 | 27 / 8.2 | 216 / 162 | 12 / 5.3 | 156 / 24 | 4.4 / 2.6 | 2.7 / 2.0 |
| bytes by group | 258 / 191 | 33 / 12 | 255 / 215 | 33 / 13 | 178 / 37 | 755 / 123 | 0.19 / 0.34 |
| **Reference** | | | | | | | |
| errors by service | 550 / 197 | 28 / 9.2 | 234 / 194 | 19 / 7.4 | 194 / 30 | 92 / 17 | 0.21 / 0.45 |
| count by minute and level | 533 / 190 | 67 / 17 | 338 / 148 | 59 / 18 | 447 / 64 | 538 / 88 | 0.13 / 0.28 |
| p99 by route | 641 / 171 | 230 / 61 | 363 / 161 | 98 / 29 | 763 / 109 | 5,529 / 1,007 | 0.13 / 0.27 |
| rare token | 558 / 223 | 42 / 7.6 | 120 / 137 | 11 / 6.3 | 821 / 116 | 26 / 10 | 0.40 / 0.62 |
| newest 100 with a phrase | 201 / 267 | 33 / 16 | 288 / 437 | 30 / 20 | 2,071 / 285 | 388 / 173 | 0.08 / 0.11 |
| substring count | 677 / 181 | 93 / 19 | 487 / 165 | 76 / 17 | 1,119 / 154 | 787 / 123 | 0.10 / 0.14 |
| one trace | 798 / 401 | 32 / 12 | 216 / 298 | 20 / 12 | 176 / 36 | 11 / 4.4 | 1.8 / 2.8 |
| top 10 users | 562 / 207 | 211 / 79 | 313 / 184 | 105 / 46 | 404 / 62 | 1,307 / 198 | 0.26 / 0.75 |
| distinct users | 538 / 195 | 187 / 62 | 298 / 176 | 99 / 43 | 456 / 70 | 1,034 / 165 | 0.22 / 0.61 |

## The comparison after the third pass

Medians of three seeds. Kubernetes is of `34fa797` and VictoriaLogs v1.52.2; the other corpora are of `9501895`, which had no block cache, and v1.52.5. Seven reference queries were repeated, and DuckDB chose its own number of threads.

Geometric mean (range) of the warm ratio to the better peer on each query:

| corpus | CPU | wall time | queries above 1: CPU, wall time | CPU, uncompacted | wall time, uncompacted | B/event: Zorvane; DuckDB; VictoriaLogs |
|---|---|---|---|---|---|---|
| Kubernetes | 0.28 (0.25-0.29) | 0.45 (0.40-0.51) | 2, 2 of 20 | 0.52 (0.47-0.53) | 0.55 (0.54-0.57) | 33.1; 37.6; 37.1 |
| journald | 0.64 (0.56-0.81) | 0.74 (0.59-1.1) | 6, 8 of 20 | 1.5 (1.4-2.2) | 1.2 (1.2-2.2) | 20.6; 26.6; 22.4 |
| Loki | 0.52 (0.44-0.56) | 0.78 (0.66-1.0) | 5, 9 of 20 | 0.92 (0.91-1.2) | 1.0 (0.99-2.0) | 25.4; 22.9; 25.5 |
| Reference | 0.28 (0.24-0.31) | 0.60 (0.44-0.63) | 1, 1 of 9 | 0.46 (0.45-0.57) | 0.63 (0.62-0.86) | 21.6; -; 29.1 |

journald, which was not measured again, by query:

| query | uncompacted, cold | uncompacted, warm | cold | warm | DuckDB | VictoriaLogs | warm ratio |
|---|---|---|---|---|---|---|---|
| source, substring | 1,090 / 329 | 80 / 18 | 172 / 136 | 11 / 3.7 | 918 / 125 | 2.7 / 1.9 | 5.0 / 2.0 |
| group, substring, by source | 901 / 271 | 212 / 44 | 396 / 167 | 85 / 22 | 1,017 / 138 | 80 / 22 | 0.98 / 0.89 |
| source's 5 minutes, whole events | 220 / 482 | 22 / 9.8 | 203 / 423 | 12 / 6.7 | 126 / 30 | 3.8 / 3.5 | 2.9 / 1.5 |
| source's newest 200 | 311 / 457 | 29 / 8.3 | 78 / 268 | 5.6 / 3.6 | 972 / 145 | 21 / 15 | 0.29 / 0.24 |
| 50 lines of context | 176 / 349 | 12 / 4.7 | 111 / 353 | 8.3 / 4.9 | 151 / 46 | 25 / 23 | 0.34 / 0.25 |
| source's JSON levels | 738 / 244 | 80 / 17 | 131 / 192 | 12 / 4.0 | 996 / 159 | 4.3 / 2.9 | 2.8 / 1.4 |
| UUID by LIKE | 518 / 210 | 114 / 7.4 | 54 / 142 | 6.8 / 4.4 | 1,273 / 177 | 15 / 3.8 | 0.55 / 1.2 |
| UUID by token, whole events | 563 / 220 | 12 / 6.5 | 94 / 183 | 5.3 / 3.3 | 1,313 / 189 | 15 / 3.5 | 0.36 / 0.90 |
| absent UUID | 521 / 193 | 11 / 6.4 | 62 / 117 | 4.4 / 2.3 | 1,243 / 184 | 12 / 2.8 | 0.37 / 0.78 |
| address by group | 903 / 266 | 287 / 77 | 340 / 218 | 139 / 29 | 1,394 / 194 | 424 / 66 | 0.33 / 0.44 |
| word in all fields | 845 / 262 | 216 / 48 | 293 / 197 | 87 / 26 | 1,457 / 211 | 144 / 28 | 0.60 / 0.86 |
| word per minute | 940 / 313 | 188 / 47 | 286 / 252 | 123 / 36 | 1,491 / 227 | 172 / 28 | 0.67 / 0.87 |
| newest 100 with a word | 780 / 569 | 191 / 47 | 364 / 465 | 92 / 46 | 1,443 / 191 | 520 / 86 | 0.18 / 0.53 |
| sources with a phrase | 909 / 246 | 339 / 76 | 383 / 216 | 209 / 55 | 1,296 / 185 | 276 / 47 | 0.75 / 1.1 |
| ILIKE by application | 883 / 245 | 368 / 80 | 300 / 215 | 182 / 40 | 5,012 / 697 | 1,909 / 299 | 0.10 / 0.12 |
| extracted maximum | 2,622 / 528 | 1,438 / 314 | 1,354 / 379 | 1,105 / 273 | 2,660 / 363 | 1,959 / 302 | 0.56 / 0.83 |
| top sources of errors | 128 / 142 | 27 / 11 | 154 / 155 | 32 / 9.0 | 64 / 13 | 115 / 20 | 0.50 / 0.69 |
| host's lines by source | 285 / 165 | 39 / 12 | 66 / 125 | 9.2 / 3.8 | 65 / 11 | 6.5 / 1.8 | 1.7 / 2.7 |
| source prefix per minute | 439 / 235 | 39 / 12 | 98 / 164 | 10 / 4.0 | 160 / 24 | 6.3 / 3.4 | 1.6 / 1.2 |
| bytes by group | 197 / 189 | 72 / 21 | 331 / 230 | 143 / 50 | 144 / 29 | 474 / 72 | 1.1 / 1.7 |
