# Parsing requests into columns

## Problem

Every event is parsed once, at the gateway, and parsing is the largest single stage of ingest. The budget for all server
work is about 3 µs per event, of which parsing and encoding the queue record may take 0.6 µs.

A prototype compared parsers that fed the same column builder (best ns per event): a specialized single-pass parser 517,
go-faster/jx 1,137, fastjson 1,180, encoding/json/jsontext 1,261, sonic 1,306, simdjson-go 1,566. So the parser is our own.
The prototype dropped repeated names, knew one time format, had no limits and kept unbounded caches.

## Method

One core of a shared AMD EPYC virtual machine without performance counters. The same binary alternates between two speeds
that differ by 1.7 to 2 times, for seconds at a time. A first comparison by means showed the product at twice the prototype's
time, and most of that was noise. Two methods worked: alternating the binaries seven times, and summing the fastest run of each
request body, which the benchmarks report as `best-ns/event`. Differences under 5% are not resolved. The input is 50,000 events
(25,000 for OTLP and Loki), so that the branch predictor cannot memorize it.

## Roofline

A reference event has 424 bytes and 14.5 values besides its time. 12.4 are strings: 8.0 equal the previous value of their
name, 2.3 are elsewhere in the dictionary, and 2.1 are new.

| bound | ns per event |
|---|---|
| Reading the bytes with vector instructions (`bytes.Count`), measured | 8 |
| Appending 14.5 row numbers and values, estimated at 2 ns each | 30 |
| Hashing and probing 4.4 strings, estimated at 12 ns each | 55 |
| About 10 unpredictable branches (shape, string length, new or known), estimated at 5 ns each | 50 |
| The timestamp and two numbers, estimated | 30 |
| **Estimated floor for scalar code** | **about 170** |
| **This parser, measured** | **370** |
| `encoding/json.Valid`, measured | 1,670 |
| `encoding/json.Unmarshal` into a map, measured | 8,660 |

The cost is per value, not per byte, so the changes below remove work per value. In the final profile no function has more
than 15%. A vectorized string scan in assembly could save at most the 8% spent in `findSpecial`, and was not tried.

## JSON

Alternating runs, ns per event, best / median / worst. Compare within a row only.

| change | before | after | prototype |
|---|---|---|---|
| First version: recursive, predicts the next key, hashes every string | | 606 / 1,072 / 1,102 | 464 / 545 / 916 |
| Compare a string with the previous one of its key before scanning it | 606 / 1,072 / 1,102 | 505 / 881 / 956 | 464 / 545 / 916 |
| Predict all text between two values, such as `},"http":{"method":`, in a flat loop | 487 / 759 / 885 | 458 / 589 / 830 | 448 / 665 / 884 |
| Size each hash table from the field's previous batch | 458 / 589 / 830 | 428 / 689 / 771 | 448 / 665 / 884 |
| Shortcut for one time field, direct bool append, no struct copy | 407 / 808 / 828 | 443 / 721 / 1,190 | 449 / 823 / 1,042 |

- I expected predicting whole transitions to gain much more than 6%. It removes instructions, but not the mispredicted
  branches. With shuffled keys it gains nothing (1,019 before, 1,067 after).
- The last row shows no gain that the method can resolve.
- The result is about as fast as the prototype while it implements all the rules. With the record, the reference mix takes
  about 0.58 µs at best and 0.7 to 0.85 µs on the loaded machine.
- UTF-8 is validated once per dictionary when the batch is finished, not over the body. That covers every protocol in one
  place, and repeated strings are checked once.

## OTLP and Loki

One pull reader handles both the protobuf wire format and its JSON mapping, so each field mapping is written once and no
messages are built. The first version was 2 to 3 times slower than JSON for the same events. Best ns per event:

| change | logs, protobuf | spans, protobuf | logs, JSON | spans, JSON |
|---|---|---|---|---|
| First version | 670 | 815 | 954 | 1,177 |
| Message state outside the loop variable; attributes filled in place (the run between the two was unusable) | 516 | 574 | 750 | 941 |
| Fast path for a key with one scalar | 397 | 420 | 514 | 665 |
| Hex IDs four bytes at a time | 340 | 380 | 510 | 629 |
| The same events as NDJSON, in the last run | 319 | 329 | | |

- `for m := r.Open(); r.Next(&m);` copies `m` in every iteration, because loop variables are per iteration and its address is
  taken. The three functions with such loops had 35% of the profile as their own time.
- Comparing a string with the column's previous value inside the builder, for all protocols, gained nothing (protobuf took 1.13
  and 1.16 times the NDJSON time with it, 1.06 and 1.15 without) and was removed.
- A JSON group without a `scope` or `resource` is scanned twice, because the key could still follow the records. Spans then took
  1,815 ns instead of 1,177.
- **The goal of matching JSON per event is missed.** In the final run OTLP protobuf takes 1.06 (logs) and 1.17 (spans) times as long,
  Loki 1.3, and OTLP JSON 1.6 to 2.0. These figures exclude decompression. [ingest-speed.md](ingest-speed.md) narrows the gap.

## Queue record

The prototype measured 87.6 B per event uncompressed, 46.6 with S2 (150 ns to encode at best) and 38.9 with zstd (403 ns). The product
has 87.5 and 47.1 B. S2 is about 60% of encoding and 45% of decoding. Packing hex IDs and keeping numbers out of the compressor might
save 25 ns and 6 B by estimate, and was not built.

## Bounds

- **Shared caches.** A pool per tenant would hold 4,000 caches, most of them cold, and a cold start cost the prototype 50%.
  Decoders are shared instead. Their caches hold names and punctuation only; a remembered string is an offset into the current body.
  A decoder that retains more than 8 MiB is dropped, which needs no eviction logic.
- **Expansion.** The body limit does not bound the batch: a 1,000-byte key repeats in the name of each child, and an OTLP resource
  repeats in each record. One budget of 256 MiB covers names, values and strings. It rejects a request with more than about
  400,000 distinct names.
- **Worst cases.** Five pathological bodies of 32 MiB (empty events, unique names, unique strings, repeated names, invalid UTF-8)
  took 0.6 to 1.2 s and allocated 395 to 746 MiB in total, including the garbage from growing slices. 29 MiB of reference logs took 81 ms and 61 MiB.
- **Hash flooding.** Dictionaries and name maps use randomly seeded hashes.

## Decisions on ambiguous input

- A small number in `time` or `date` stays a field. Otherwise `"time":0.25`, a common latency field, would move the event to 1970
  and lose the value.
- An empty or all-zero `span_id` does not identify a request. Loggers write these outside a span, and equal requests would be dropped as retries.
- A colliding OTLP attribute gets a prefix. Merging it into an array, as JSON does, would break `WHERE name = 'GET /'` for every span
  that has an attribute `name`.

## Decoding speed by shape

Nanoseconds per event to decode a body into a batch, on one core of an AMD EPYC virtual machine with other load, in requests of
250 events. *Best* uses the fastest run of each body; *mean* is the range of three runs.

    go test ./internal/ingest/protocol/json -run '^$' -bench . -cpu 1 -count 3 -benchtime 1500ms

| input | best | mean |
|---|---|---|
| JSON, reference mix (424 B per event) | 370 | 490–620 |
| JSON, requests of 5 events | 640 (in a 3 s run) | 1,160–1,190 |
| JSON, shuffled keys | 910 | 1,010–1,090 |
| JSON, 2 more fields out of 1,000 names | 590 | 920–1,130 |
| JSON, a new name in every event | 880 | 1,560–2,170 |
| JSON, 100 to 400 more words with escapes | 2,580 | 2,950–3,160 |

## The protocols side by side

    go test ./internal/ingest/protocol/otlp ./internal/ingest/protocol/loki -run '^$' -bench Decode

Best ns per event on one core of a busy VM, for the same events. The first figure includes decompression: Snappy for Loki's protobuf, and gzip otherwise. The second is parsing alone.

| events | NDJSON | protobuf | the protocol's JSON |
|---|---|---|---|
| OTLP logs | 531 / 316 | 507 / 378 | 641 / 446 |
| OTLP spans | 523 / 326 | 488 / 366 | 787 / 569 |
| Loki | 593 / 363 | 548 / 455 | 904 / 457 |
