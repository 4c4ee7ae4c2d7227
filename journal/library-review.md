# Review against libraries and specifications

## Problem

The tests run against servers and clients that behave well: one embedded S3 server, MinIO, DuckDB and the Go OpenTelemetry SDK.
They cannot show where the code assumes more than a specification promises. A model that had not written the code read it beside the
sources below, tried input past each stated limit, and ran the commands in the docs. [promise-audit.md](promise-audit.md) has an earlier,
narrower review.

## What was compared

| code | source that was opened | also run |
|---|---|---|
| `objstore` | aws-sdk-go-v2 1.49 and its S3 client 1.117: the descriptions of `PutObject`, `ListObjectsV2` and `DeleteObject`, the retry codes, and which operations detect an error in a 200 | Scripted replies; MinIO with a versioned bucket of 3,500 objects |
| `segment` | parquet-format: encodings, compression and binary extensions | arrow-go 18.9, value by value and with statistics; Arrow C++ 23, DuckDB and parquet-go 0.32, whole scans |
| OTLP in `gateway` and `protocol` | The OTLP specification; the Collector 0.165's compressors | The Collector with nine compression settings; the JavaScript SDK over gRPC, through nginx, and over HTTP |
| Loki push | Loki's `push.proto`, request parser and JSON decoder | |
| `rpc`, the gateway's listener | Go 1.26's `net/http` server and transport, and `crypto/tls` | 1,000 concurrent gRPC calls; an idle HTTP/2 connection; stalled headers and bodies |
| `metastore` | etcd 3.7's watch progress, range streams and keepalive policy | |
| `queue/replica` | raft 3.7's asynchronous storage contract and `ReadIndex` | |

## Mismatches

Each was fixed, and has a test.

| | the code assumed | the source allows | effect |
|---|---|---|---|
| 1 | A 200 to `PutObject` means stored, and any 200 to a listing is a listing | The SDK accepts an empty or HTML body | With a proxy's default page at the endpoint, a writer would commit packs that do not exist and trim the queue. A reply now needs an `ETag`, or a listing's elements |
| 2 | A range reply has `Content-Length`, and every other length means a short object | A chunked 206; a 200 that ignores the range | Intact copies counted as corrupt. The check now reads `Content-Range` |
| 3 | Every 404 means that the object is lost; only `InvalidRange` names a 416 | The SDK derives a code from the status if the body has none | A proxy's 404 counted as a lost copy |
| 4 | A run of empty pages fits in one attempt | Any page may be empty and truncated | Each error restarted the run: with 30 empty pages and every fifth request throttled, the listing never finished. A page without a token was requested in a loop for 20 s. The store now keeps the continuation token |
| 5 | A 400 is final, but for six codes | The SDK's 14 throttling codes; MinIO's `XAmzContentChecksumMismatch` | No retry. A wrong region is now named too |
| 6 | `snappy` is the block format | The Collector's gRPC exporter sends the framing format under that name, and its HTTP exporter has `zlib` and `x-snappy-framed` | A final error, so the Collector drops every batch |
| 7 | Metrics are an unknown path | An OTLP error is a `Status`, and a gRPC reply has a gRPC type | SDKs export metrics by default, and got no reason. They now get one |
| 8 | A Loki entry is an array | Loki skips `null` | The whole batch was refused |
| 9 | A failed call means an unreachable node | The message limit of 1 GiB | A larger query result was a 503, which the gateway and the client retry. It is now 400 `result_too_large` |
| 10 | `Close` returns at once | `tls.Conn.Close` writes an alert with a timeout of 5 s | A call that had filled the socket of a frozen node ended 5 s after its context. Outgoing connections now close the socket |

Left as they are:

- In a versioned bucket, `DeleteObject` erases nothing (confirmed on MinIO). Deleting versions would defeat the operator's purpose in
  enabling them, so the docs require a lifecycle rule.
- A throttled S3 request is repeated at once and then after 10 ms, sooner than the SDK would. It was not changed without Amazon S3 to measure against.
- S3 session tokens are not supported. They expire, so they would need a refresh from a file or a metadata service.
- parquet-go applies the codec of a column's first row group to all of them. The format has one per chunk, and the other three readers follow it.
- The extension field's header in parquet-format, `08 FF FF 01`, is not the zigzag form of 32767. The files have the zigzag form, which all four readers skip.
- Loki ignores `Content-Encoding: snappy` on a JSON body. The gateway decompresses it.
- OTLP recommends a limit of 64 MiB, and allows partial success. The gateway takes 32 MiB, whole or not at all.
- The queue answers Raft's `MsgStorageAppend` with `MsgStorageAppendResp` before the sync, against the library's contract. That response only moves
  entries out of the library's memory and lets committed ones be applied to volatile state. Votes and append acknowledgements wait for the sync.

## Guards

About 90 requests past a limit, or at a worst case within one, went to a development cluster on a shared 32-core virtual machine,
with client timeouts and a cap on the servers' data segments. Each ingest body by itself was answered within 1.5 s, and each statement
past a limit of the parser within 0.2 s. The limit of 96 MiB on a queue record can be reached, through a resource attribute that joins
an array in every record, and now has a test. Four guards failed, the first two because a value is sent or stored once and used many times:

| input | before | after |
|---|---|---|
| 32 OTLP bodies of 135 KB at once from one tenant, each with 9,000 resource attributes and 5,000 records | They counted as small, so every processor built a batch of 256 MiB: 7.7-7.8 GB resident, and another tenant's slowest request took 3.7-4.8 s | A small decode stops at 8 MiB and is repeated in a large slot: 2.2-2.4 GB, and 0.29-0.39 s. Three alternating runs |
| `SELECT * LIMIT 1` over 100,000 events of equal time that share a value of 4 MiB | 32,768 events were rendered at once: 8.4 GB resident for a limit of 2 GiB, and an error after 29 s | Rendering stops at 32 MiB and takes fewer events: 0.5 GB. Ordering the events still hashes them all, so this query ends at its timeout |
| Export of 20,000 events of 60 KB | `query_memory_limit`, because a page always had 20,000 events | A page that passes a limit is cut to an eighth, and later ones aim at 64 MiB. Tested with a lower memory limit |
| `zorvane query -` with 2 GiB of input | Read until memory ran out | Refused after 1 MiB |

Still open: a query that reaches a memory limit of 2 GiB took its worker to 6.6 GB resident, below the collector's target of 8 GiB for the
default flags. `SELECT repeat('x', 12000)` with `LIMIT 100000` over one request of 16 million equal events had not ended after a minute.

## Commands in the docs

The commands in the README and `docs/` ran on a clean clone, benchmarks and simulations with smaller counts. Two needed a change: `--start-at`
takes Unix seconds, which `scale.md` did not say, and `scale plot` panicked on a report without intervals. Not run: the systemd installation,
the restore and membership procedures, the whole test suite, the soak, the isolation scenarios, the browser test, the scale run's loaders,
and the benchmarks `TargetScale` and `ColdBillion`.

## Wrong guesses

- Two query workers died under `RLIMIT_DATA`, which counts mapped pages that were never touched. The first showed a real defect, but under a cap
  below the worker's configured size. The second query was refused normally without the cap. The figures above are resident memory.
- A repeated name with a large value in each record looked quadratic. The builder charges each copy, and refuses the body in 0.6 s.
- gRPC is served without a gRPC library, so trailers and early refusals looked likely to break other implementations. Neither grpc-js nor nginx found fault.

## Not reviewed

Amazon S3 itself; Parquet readers on the JVM or in Rust; Promtail, Alloy, Vector and Fluent Bit; gRPC over TLS; versitygw's durability;
etcd's membership, snapshot and restore code; and the CBOR, zstd and sketch libraries.

## A progress notification can overtake a new watch's events

In one run of the operations suite on a busy machine, a new cluster never got partitions, and no node logged an error. A controller whose view lacks one
queue node's registration behaves so. etcd 3.7.4 holds a watch's events back until it has sent the confirmation of its creation, but sends a requested
progress notification at once. Our client took that revision as delivered, and then dropped the events before it as repeats, for good. A gateway could
miss a revocation in the same way, if an unknown key made it ask for progress just as its watch began.

300 goroutines that opened a watch and asked for progress at once got the notification first in 293 of 204,317 streams. The client now ignores a notification
that precedes the confirmation. The failed run left no evidence of its view, so this is its likely cause and not a proven one.
