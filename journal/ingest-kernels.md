# Vector instructions on the ingest path

## Problem

With the [scheduler's cost](processors.md) reduced, two thirds of ingest are loops over events. Earlier passes had tuned them in Go, and had found no function above 4% of the cluster.
This pass tried assembly, and a parser that does less per value.

## Method

AMD EPYC (family 26) at 3.4 GHz, without performance counters. The same binary parses an event in 360 or 630 ns, depending on the host, and the cluster nearly always sees the slower speed.
Variants of a benchmark ran at once on one core, so only their ratio counts. Each range covers three or four such runs.

## Roofline

µs per reference event. The cluster's column is from `perf` at 300,000 events/s, before this pass. The bounds are the estimates of [parsing.md](parsing.md#roofline) and [ingest-speed.md](ingest-speed.md#roofline), at the faster speed.

| stage | bound | in the cluster | largest parts |
|---|---|---|---|
| Inflate | 0.15 | 0.31 | Symbols 0.25 |
| Parse | 0.17 | 0.80 | Transitions and repeated strings 0.21, interning 0.12, the time 0.08 |
| Encode the record | 0.15 | 0.24 | S2 0.15 |
| Write packs | 0.3 | 0.52 | Interning 0.09, Snappy 0.08, S2 0.06 |
| Merge | 0.7 | 1.02 | zstd 0.26, then tokens, decoding and dictionaries |
| All five | 1.5 | 2.9 | |

The target for the whole cluster is 3.4-4.1, depending on the VM. These loops alone take 2.9, so it needs both of them near their bounds and half of the wake-ups gone.

## Each change by itself

| change | measured on | time |
|---|---|---|
| DEFLATE's symbol loop with BMI2 and 32-byte copies | gzip of 250 events, with its checksum | -18 to -21% |
| | of 10 events, where building the tables is half | -9 to -10% |
| The end of a JSON string, 64 bytes at a time | Parsing reference events | -3 to -4% |
| | long messages | -9% |
| `platform/simd`: row numbers, codes, bitmaps and hexadecimal text | Encoding a pack | -6 to -8% |
| The same, with Bloom filter blocks, the tokenizer's byte classes, and an array in place of a map when keys are learned | Merging files of 2,500 rows | -3 to -4% |
| | An earlier single run: files of 250, 2,500 and 10,000 rows | -7%, -9%, +4% |

Together that is about 0.16 µs, or 3% of the cluster. Stored bytes did not change. OTLP and Loki get the first change and the last two, and their JSON forms the second; they were not measured by themselves.

Assembly has no bounds checks. So the DEFLATE loop stops before anything unusual and leaves it to the Go loop, each kernel handles only whole vectors of a slice that Go has checked, and tests run the decoder, the string scan and `platform/simd`
against guard pages. Other processors use the Go loops, which the same tests cover.

## What failed

| attempt | expected | measured |
|---|---|---|
| One vector comparison with the text that last followed a key, which covers several members at once ([experiments/repeated-members](experiments/repeated-members)) | -17% of parsing, from a count of instructions | Reference 0%, Kubernetes -17%, journald +12%, shuffled keys +22% |
| The whole loop over transitions and strings in assembly, with a cache of each key's earlier strings in place of interning ([experiments/known-strings.patch](experiments/known-strings.patch)) | -25% of parsing, from a count of instructions | Reference -2 to +4%, Kubernetes -13 to +4%, journald -16 to -19%, shuffled keys +7 to +10%, in two runs. The kernel took as long as the code that it replaced, a third of it waiting for the cache's entry and the earlier text |
| A sort by counting ranks, without branches, for up to 24 dictionary entries | -1.5% of a merge | 0% |
| Profile-guided optimization, a third time | | Parsing -2 to -5%, merging 0 to +1%. That is under 0.5% of the cluster, for slower builds |
| `GOAMD64=v3` | -3% | Parsing 0 to +2%, merging -1% |

I assumed that the slower speed meant a shared core, on which fewer instructions would pay. They did not. With one body repeated, so that the branch predictor learns it, parsing takes 410 ns in place of 655, and the
comparison gained nothing there either. I then suspected that the host disables speculative store bypass. A loop of independent loads and stores showed that it does not.

## Not tried

- **No Snappy in writers** would save about 0.1 with the compactors' decoding, and costs upload bytes and checksums in proportion.
- **The fast zstd level for Kubernetes logs.** The stronger one is a fifth of their compactors, or 6% of the cluster, but it is what keeps their stored bytes down.
- **An append without a deadline in its context** is 2% of a gateway with requests of 10 events. The deadline is what stops a copy after a pause.
