# An index across files

## Problem

A lookup read the footer and one filter stripe of every file, and then the row groups that the filters allowed by chance: 4 reads and 1.3 MB for a file of 14 million events.
The largest tenant's month has 289,000 such files. At the measured 696 files/s that is 7 minutes, and the timeout is 5. The gate is 5 s cold. The target is 1 s and 1,000 reads,
for 5% more storage.

Unless a section says otherwise, figures are from 4 cores of a 2.1 GHz Xeon VM whose load was 30 to 55 on 32 cores.

## Charging a probe for what it reads

The schedule charged a file's whole size to the task and to the byte window, and probes stopped at 64 files. So 60 files were in progress, however many workers there were.

A prototype charged every file of a lookup a constant 2 MiB. That is unsound: a common word then scans 8,000 files at once, past the tenant's read rate. We made the probe the
general path instead. A probe already *defers* a file in which the filters leave more than 2 + 1/32 of the row groups, so it has an upper bound, about 16 MB, and that is its charge. A deferred file
is scheduled again at its full size. A query with a `LIMIT` starts with 64 probes and earns 8 more for each file that needed no scan, so a frequent ID still ends early.

Cold lookups of absent IDs in 1,536 links to one file of 315 MB, with the builds in turn three times:

| the filters leave | reads | before, ms | after |
|---|---|---|---|
| No row group (three IDs) | 3,072 | 1,952-2,107 | 1,201-1,617 |
| Several in each file (one ID) | 18,400 | 7,986-8,462 | **8,915-9,091** |

Both builds used the same CPU, and afterwards the workers and the store kept about 2.8 of the 4 shared cores busy. So this run shows less than the prototype's factor of four on 12 cores, and we did not repeat it on more. The second row
is 10% slower, and we did not find the cause.

No schedule can fix the month: it is 1.2 million reads, and S3 allows 5,500 a second for a prefix.

## The bound

Let a file have n distinct tokens, and let an absent ID leave F of N files by chance. Any structure needs at least log2(N / F) bits for each token and file. A file that is left
costs 4 reads, so F must be about 100 at most, and N = 289,000 then needs 11.5 bits. That holds however the files are grouped. Grouping decides only the number of reads.

The files' filters have 11 bits per token *and row group*, for 0.8% false positives. Over the 122 row groups of a file that is one false row group, so they say almost nothing about
a file. We had hoped to transpose them, which needs no decoding. The bound says why no arrangement of them can work.

## Four designs

`experiments/token_index_designs.go` builds each over generated files with distinct IDs, and looks up random hashes. Each makes one read. The row groups' postings are sorted and searched,
but their size is computed, not encoded.

| design | files of logs | size | build, ns/event | KB read | files left by an absent ID |
|---|---|---|---|---|---|
| **Sorted postings of files** (chosen) | 16 of 0.26 million events | 7.2% | 213 | 12 | 0.00004 |
| | 256 of those | 5.6% | 214 | 25 | 0.0006 |
| | 6 of 16 million | 3.1% | 188 | 21 | 0.0005, 0.0009 |
| Sorted postings of row groups | 16 small | 7.8% | 315 | 4 | 0.00008 |
| | 256 small | 6.2% | 348 | 4 | 0.003 |
| | 6 large | 5.9% | 377 | 4 | 0.005 |
| The stored filters, transposed | 16 small | 5.4% | 2 | 1 | 0.28 |
| | 256 small | 5.4% | 2 | 16 | 4.5 |
| | 6 large | 5.4% | under 1 | 23 | **3.1 of 6** |
| A new Bloom filter per file, interleaved (22 bits) | 16 small | 10.1% | 204 | 1 | 0.002 |
| | 256 small | 10.1% | 216 | 16 | 0.025 |
| | 6 large | 5.8% | 274 | 0.4 | 0.0007 |

| two files of full size | B/event of the files | postings of files | of row groups | new Bloom filters |
|---|---|---|---|---|
| Spans | 24.5 | 9.3% | 13.3% | 13.8% |
| Kubernetes logs | 28.2 | 7.7% | 12.5% | 11.9% |
| Product events | 17.7 | 1.3% | | |

- **Transposed filters** are free to build, and would leave 150,000 files of the month, after reading 1.1 GB.
- **New Bloom filters** merge by copying. They pay 1.5 times the bits, pay in full for a token that many files share, need files of one size, and read 18 MB for each token of a month.
- **Postings of row groups** save the stripe's read and one false row group for each hit, but repeat a token for each row group. The files' own filters already find the row group, so the index
  only has to find the file.
- **A retrieval structure** such as a ribbon filter would save about 2 bits of 15. It cannot be merged without the keys, and has no room for a token in several files. Not built.

## Decisions

**All tokens, not only identifiers.** A query has only hashes, so a class of tokens would need a second definition that agrees with the tokenizer on every escape and normal form. Lists make frequent
tokens cheap: a number that is in a fifth of the files takes about 4 bits for each. We first planned to mark frequent tokens as "in all files". That escalates: an ID in 2 of 16 files would be in all 4,096 after two merges.

**One width of key, 36 bits.** A merge cannot add bits, so the width must suit the month from the start. Small files pay for that: 9-14% for files of 7 MB. At 35 bits the index would be about 6% smaller, and
leave twice as many files. An ID that collides with a frequent token probes all its files. With the reference logs' 15 million such numbers that is one ID in 4,600, and up to a fifth of the files.

**Interpolation instead of a directory.** A directory of 4 KiB pages for 50 GB is a second round trip, or tens of MB in the header. Keys are uniform, so a part records only the largest error of a
linear prediction. Slots of a fixed size would also need no directory, but one skewed slot enlarges all. With pages, skew only lengthens that part's reads.

**The bucket is the only record.** A header names its files, so no state in the metastore can disagree with it, and backups, restores and fencing need nothing. The price is one listing per lookup, cached for 10 s.

**Merges by radix sort.** Each step takes the decoded postings of all inputs up to a common key, and sorts them stably by the few bits that differ. The cost does not grow with the number of inputs, as a heap's would.
A merge is cut into jobs by range of keys, so each holds about 64 MiB in and out, whatever the index's size.

**Numbers and field names are keys too.** `search('8675123')` also matches a stored number, so tokens alone would hide a match. Ranges of numbers are buckets at three widths, and random integers from 2^32 on have
their own keys. Field names are there because a query warns of a field that no scanned file has. Without them, an absent ID lost or gained that warning with the index.

**A common word reads no index.** A query with a `LIMIT` and no identifier first scans 8 compacted files. Running the search beside the scan would hide its latency for every query, but the scan of the hits
still has to follow it, so the chain is no shorter.

## The month

`test/scale load-ids` made 289,000 files of 62 events with distinct IDs, and 4,200 of 102. The cluster indexed them itself, into 92 and 7 indexes. Such small files leave no false positives, and are read at once. So the last rows add
40 files of 315 MB without an index, as ten links to each of four. They stand for the 35 false positives that the table above gives for full files, and for the newest files. Median / worst of 20 lookups, half of them absent, with the `s3` profile:

| files | lookup | ms | reads | MB |
|---|---|---|---|---|
| 4,200 | without the index, three lookups | 2,050-2,113 | 4,201 | 30 |
| | `search('ID')`, cold | 228 / 338 | 24 | 0.2 |
| 289,000 | without the index, one lookup | 125,028 | 289,101 | 1,581 |
| | `search('ID')`, cold | 389 / 551 | 194 | 8.8 |
| | the same with the headers cached | 210 / 270 | 93 | 3.9 |
| 289,000 and 40 large | `search('ID')`, cold | 607 / 1,319 | 294 / 624 | 63 / 367 |
| | with `ORDER BY _time DESC LIMIT 100` | 597 / 1,748 | 304 / 794 | 87 / 561 |
| | `trace_id = 'ID'` | 606 / 857 | 313 / 689 | 111 / 241 |
| | `search('trace_id:ID')`, which has two spellings | 737 / 1,127 | 716 / 947 | 170 / 398 |
| | `GROUP BY trace_id` | 577 / 794 | 314 / 654 | 47 / 326 |

The links share their false row groups, ten at a time, which makes the worst lookups worse than distinct files would. **The roofline** of a cold lookup is six round trips: the listing, the headers, the pages, and a file's
footer, stripe and row group. The slowest of 90 reads takes about 100 ms, so that is about 0.4 s.

**A wrong guess:** that builds are bound by the CPU. A file took two reads in sequence, so small files were indexed at the speed of the round trips. They are now read 32 ahead, and 256 go into one build if they have at most 4 GiB.
The 289,000 then took five minutes with the `s3` profile.

## The backfill, and lookups without an index

In [the run at a quarter of the size](quarter-size.md), three compactors indexed 21 files a second, on machines that were half idle. The files had about 230,000 events, so six jobs had the CPU for 140.

**The wrong guess above held again, for files over 1 MiB.** Only smaller ones were read ahead. Each larger one waited for its footer and then for its first row group, and held a core's slot meanwhile. A build now keeps
32 MiB of reads pending across files. `BenchmarkBuild` has such files and 50 ms for each read. One job, in files a second, in three alternating runs on 3 cores of a busy VM:

| before | after |
|---|---|
| 6.4, 6.3, 6.3 | 21.2, 19.5, 20.2 |

The second column is the speed of the decoding. Six jobs at the old rate make 38 files a second; the rest of the gap is probably their turns with the merges, which was not measured.

**Lookups without an index accumulated.** A worker limited a tenant's reads, but started 64 goroutines for each task, and 24 tasks for each query. They waited for a read, each with its stack, and no memory limit counted them.

| option | why not |
|---|---|
| Refuse a lookup over too many unindexed files | It is slow but right, and the only way to search while the index is built |
| Fewer files for each task or query | One lookup alone needs 192 reads in progress, and 32 queries still multiply any such number |
| A semaphore in each file's goroutine | The goroutines would wait there instead |
| **A goroutine starts only once it has one of the tenant's 256 slots** (chosen) | |

The slots go by the rank of the query, as reads do, so a short query passes the long ones. Each task's own goroutine needs none, so no holder can block another query. With 8 lookups of 1,500 files waiting for the store, a worker
had 9,169 goroutines before and 713 after.

## An indexed history for the main job

Building the index of 74 billion linked events takes 14,000 CPU-s, and its postings would be 80 GB, which hard links cannot share: a page's checksum covers its object's name. So the driver decodes each generated file of the archive's logs once, and
merges that file's postings once for each link, with the compactor's builder and merge. The other tables' links are named as unread files, which stops the backfill and excludes nothing. Their queries name no rare token, so postings would exclude nothing either.

An ID is in every link of its file, which would be 239 to 1,912 for an old day at a quarter of the size. The searches therefore take IDs from files with up to 40 links, which is what a lookup opens in a real month. They still search all 29 days.

## The newest minutes

The writers' files have no index, and row groups that are not full have no filter. At the largest tenant's rate they hold about 200 million events, which we expected to miss the gate. `experiments/measure_fresh_search.py` sends one
tenant's events with compaction off, and searches cold for 5 present and 5 absent trace IDs. One run each:

| events, and cores | table | files | median / worst, s | CPU-s | reads | MB |
|---|---|---|---|---|---|---|
| 18 million, 4 busy | logs | 150 | 0.39 / 0.43 | 0.45 | 340 | 99 |
| | spans | 94 | 0.39 / 0.51 | 0.37 | 214 | 233 |
| 50 million at 2 million a second, 32 idle | logs | 374 | 0.29 / 0.36 | 1.4 | 904 | 237 |
| | spans | 202 | 0.52 / 0.58 | 1.4 | 552 | 666 |
| 182 million with `--compress-packs`, 4 busy | logs | 1,541 | 3.0 / 3.2 | 3.9 | 2,862 | 545 |
| | spans | 985 | 3.1 / 3.9 | 4.1 | 2,159 | 1,101 |

The last load fell behind its schedule, so the driver was stopped and the searches were run without its final check. A load of 200 million on the 32 cores did not end within its timeout.

The guess was wrong: the scan reads only the text columns, and meets the gate even on 4 cores. **A filter in each writer's row group was not built.** A file would still take two reads, its footer and a stripe, so the 1,000 reads of the target would be missed alike.
It would save bytes and at most 4 CPU-s for each search, and tokenize each event once more, which is about 100 ns or 0.2 cores for this tenant all the time.

## What falls short

**CPU.** A build took 146 ns for a log event, 181 for a span and 79 for a product event. Minutes later, on the same cores, ingest through all tiers took 5.3 µs for the reference mix, so the index adds **2.8%** for a large table. For Kubernetes logs it was
635 ns beside 11.7 µs, **5.4%**. Each is one run, and leaves out reading the files and the two later merges. Under more load the builds took 190, 250 and 900 ns.

On a running cluster, indexing 772 million log events in 128 linked files took 143 CPU-s of the compactors, or **185 ns an event** with the reads. Builds were 96% of their profile: tokenizing 54%, zstd 18%, and
sorting and encoding the keys about 15%. No function had over 13%, and nothing was cut. The main job's compactors took 2.6 s more for each of its 63 million events than without indexes. That is what 0.9 billion events of its history cost at this rate,
and a run whose history was too small for an index took 0.8 s, as before.

Decompressing and tokenizing are 70% of a build of logs, and repeat what the row group's filter did. A merge could hand over its hashes, but only for rows that it encodes, and the final merge of unclustered data copies its row groups. Keeping them
from the first merge needs a new section in every file of a large table, and a sort in two tiers. Neither is built. For clustered logs the first would save most of the cost.

**Storage.** The reference mix of full files comes to 5.1%, from indexes of two to six files. Spans have an ID in each event, and 9.3% is 15 bits for each; the entropy at this rate of false positives is 13.8. The one bit
between is each list's length. For 5%, spans would have 8 bits, and an absent ID would leave about 100 times as many files.

**Small numbers.** A number below 2^32 in a numeric column is found only by that column's range.
