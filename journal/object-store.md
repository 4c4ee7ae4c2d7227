# Object store

## Problem

Packs must be durable before their commit, and a query reads tens to thousands of ranges, so it waits for the slowest of them. With
S3-like latency (p50 25 ms, p99 100 ms, 0.1% stalls of seconds), 63% of queries with 100 reads see one beyond p99. A cluster without S3
also needs a store of its own that survives the loss of a node.

## Which server

These figures come from the survey before the build (one VM, 8 cores shared with the client).

| server | fsync before the reply | with one of its nodes frozen | PUT CPU-s/GB | GET CPU-ms, 256 KiB |
|---|---|---|---|---|
| versitygw 1.12, embedded | with `Fsync: true` | single node | 3.3 | 1.5 |
| gofakes3, rclone | never | single node | 6.3, 8.3 | 0.69, 3.3 |
| SeaweedFS 4.53, 3 copies | if configured | 64% of PUTs failed, still after 75 s | 38-40 | 2.2-2.4 |
| Garage 2.2, 3 copies | if configured | up to 62% of requests failed for 80 s | 42-44 | 5.0-5.4 |

No replicated store went around a frozen node. Our objects are immutable and the metadata store already has an entry for each, so
replication needs no protocol: the client writes to two independent servers and the entry records which.

The fault injector wraps versitygw's storage interface. A proxy in front would have parsed and copied every request twice; it was not built.

## CPU of a request

`BenchmarkRequests` in `internal/storage/objstore/s3server`, client and server together, `GOMAXPROCS=2`, on a 32-core AMD EPYC VM shared with
other jobs. CPU milliseconds, range of three runs; the first three rows were run alternately.

| configuration | PUT 8 MiB | GET 8 KiB | GET 256 KiB | GET 4 MiB |
|---|---|---|---|---|
| 32 KiB buffer, MD5 ETag | 36-41 | 1.0-1.2 | 1.1-1.3 | 4.3-5.1 |
| 32 KiB buffer, CRC32C ETag | 22-25 | 1.2-1.3 | 1.3 | 4.7-5.3 |
| 1 MiB buffer (the default), CRC32C ETag | 12-14 | 2.0-2.5 | 2.2-2.5 | 5.0-5.3 |
| **1 MiB for PUT, 32 KiB for GET, CRC32C ETag** | 11-14 | 1.0-1.1 | 1.1-1.4 | 4.0-4.8 |

- Using the client's CRC32C as the ETag saves about 15 ms per 8 MiB, which was MD5.
- versitygw allocates its I/O buffer for every request. I first shrank it for all requests. That halved a small GET but doubled a PUT,
  and a comparison that changed both settings at once hid this. Now two backend instances share the directory.
- A small GET still costs about 1 ms with no dominant function (system calls are 21%). That is the price of 1 MiB of transfer, so query
  workers read a file of up to 1 MiB whole, and read across gaps of 256 KiB.

## Hedging

[A later entry](read-window.md#hedges) has the hedges of scans. One mechanism serves reads and writes: keep attempts running until enough distinct endpoints have succeeded, replace a failed one at
once, and add another when the request is slower than the running estimate of p95. The estimate rises when the whole store slows, so hedges
do not double an overload. `BenchmarkReadLatency`, 8,000 reads of 8 KiB, 128 at once, one endpoint, one run:

| profile | client | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|
| `s3` | retries only | 26 | 104 | 2,111 |
| `s3` | hedged | 27 | 89 | 112 |
| `hostile` | retries only | 45 | 2,294 | 9,270 |
| `hostile` | hedged | 47 | 309 | 478 |

A frozen endpoint never returns an error, so an attempt that a later one overtakes counts as a failure. With three server processes under
the `s3` profile and one stopped by SIGSTOP, the first PUTs of 1 MiB took 278, 331 and 266 ms, and the next 22 took 40-208 ms (58-226 ms
before the stop). A PUT of 600 MiB from a file to two servers took 7.6 s, of which the profile's 85 MB/s accounts for 7.4 s; a server
that received it peaked at 52 MB of memory.

## What failed

- Reads failed under `hostile` at about 4,000 requests/s. Error bursts started per request, so at that rate they merged into a permanent 50%
  error rate, and eight attempts were over in about a second. Both were wrong: bursts are now at least 5 s apart, and twelve attempts
  span two to three seconds.
- The first latency run showed hedging making p99 worse (129 against 105 ms). It had no warm-up, and the hedged client opened the connections.

## A reserve for compaction

A disk that live packs have filled stays full, because compaction stores its outputs before its inputs are deleted. We let compactors alone use the
5% before the backups' reserve, up to 1 GiB, and filled a store of 1,500 MiB at 300,000 events/s before the first round. **It freed nothing**, in one run of 330 s beside one without it.
The first jobs filled the reserve, and the others failed as before.

The guess had been that a job frees its inputs. But a job merges some tenants from every pack of its round, so no pack is deleted until the whole round has
committed. The reserve would have to hold a round's outputs, about 40% of the uncompacted bytes, or the planner would have to cut rounds to the free space.
While compaction keeps up, that would buy about a minute of ingest, after which the disk is full of files that do not shrink. The change was removed.
The reserve returned with [jobs that replace whole packs](bugs/full-store-never-compacts.md).

## Limits

- There is no multipart upload, so an object is at most 5 GiB and a failed PUT starts again. A large PUT to an endpoint that has only just
  frozen is hedged after its size at 50 MiB/s: 12 s for 600 MiB.
- A PUT that lost a race may still land. That copy is in no entry, so deletion goes to every endpoint.

## Stores that ignore the checksum

A proxy flipped one bit of an upload to SeaweedFS 4.18. With CRC32C alone, `data` was acknowledged and read back as `daua`. Sending MD5 to every store
would cost a second pass over each object, and would still be an assumption. The client now uploads a corrupt probe, uses the first of CRC32C and MD5 that the store
refuses, and uploads nothing otherwise. The same run then stored `data`. The `object-store` role is probed too, because nothing proves that an endpoint
without explicit keys is that role.

## Hedges on a slow link

The hedge delay assumed 50 MiB/s and the timeout 4 MiB/s. On a slower link the hedges took bandwidth from the original, and all attempts timed out.
`TestSlowLinkCarriesEachByteOnce` simulates this:

| PUT | before | after |
|---|---|---|
| 64 MiB at 5 MiB/s | fails after 109 s and 546 MiB | 12.8 s, 64 MiB |
| 8 of 16 MiB at 5 MiB/s | fails after 59 s and 293 MiB | 25.6 s, 128 MiB |
| 8 MiB at 256 KiB/s | fails after 52 s | 32 s, 8 MiB |

Over loopback TCP with a reader limited to 5 MiB/s, three uploads of 64 MiB took 12.8-12.9 s and one request each. The first upload of 4 MiB was hedged once, because it
fits in the socket buffers and then looks stalled. The next two, with a measured throughput, were not.

Deciding by progress alone was not enough. At 256 KiB/s the first bytes of a download came after the hedge delay, and both attempts then shared the link to the
end: 30 MiB for 16. Cancelling the attempt that is behind once all make progress brought that to 16.3 MiB. Turning hedges off for large transfers was
not tried, as it gives up the protection against one bad connection.

## Throttling

A hedge fired during the backoff after a 503, and the attempts were used up in 2 s of a 5 s throttle. A throttled request now backs off for longer and is not hedged on that endpoint.
The state is per request: at the `s3` profile's 0.1% of 503 replies, a busy client would always consider the endpoint throttled, and never hedge.

Object names were left alone. They have 64 random bits right after `packs/`, so any split of the key range spreads the load evenly. No choice of names
helps before a store has split the range, and the backoff has to cover that time. This was not measured on Amazon S3. Backoff alone lets one tenant
take the whole rate: see [request rates](request-rate.md).

## Replies that S3 would not send

A 5xx, a throttle, a timeout or a checksum mismatch is tried 12 times per endpoint, with delays that add up to 2-3 s. After a throttle (503 or 429) they add
up to 16-32 s, and the request is not hedged on that endpoint. A reply that
S3 would not send is an error: a 200 without an `ETag` is not a stored object, a page that is not a listing is not an empty bucket,
and a 404 to `GetObject` without `NoSuchKey` is not a lost object.

## Fault profiles

`--faults` injects the behaviour of a remote store:

| | `s3` | `hostile` |
|---|---|---|
| Read latency, p50/p99 | 25/100 ms | 40/500 ms |
| PUT latency, p50/p99 | 60/200 ms | 100/1,000 ms |
| Throughput of one request | 85 MB/s | 40 MB/s |
| Stalls | 0.1%, 1-5 s | 1%, 1-10 s |
| 503 replies | 0.1% | 5%, and bursts |
| Truncated GETs | 0.05% | 3% |
| Applied writes that report failure | 0.05% | 5% |
| Reads and writes a second, for each top-level prefix | 5,500 and 3,500 | no limit |

`throttled` is `s3` with a tenth of those rates, which one machine can exceed.
