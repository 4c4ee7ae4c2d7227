# Records through the object store

## Problem

In three zones a record of 48 bytes per event crosses a zone boundary 3.33 times: 2/3 to its leader, 2 to the followers and 2/3 to its writer. That predicts
160 bytes, and a new counter on every internal connection measured 165-168. At 15 million events/s and $0.02 per GB, each byte per event
costs $780 a month, so this is $130,000. Traffic to a regional bucket is free.

## Method

Fifteen virtual machines of four cores, five in each zone, and a driver. A zone had a gateway, a queue node, a metastore member, a deduplicator, two writers, a catalog, a compactor,
a query worker and an object store. All connections used TLS. The zones were labels, with no added delay, and the network went through tunnels.
The stores had the `s3` profile, no zone and one copy of each object, as a stand-in for a bucket. Packs were compressed.

Each run was a new cluster and seed: 4,000 tenants, 1 million events/s for 50 s, dashboards, forced compaction, and a check of every request. All checks passed.
Bulk and inline runs alternated, with the same build. S3 and etcd bytes are from the kernel's socket counters, sampled every second. etcd adds 1.9-2.6 to every row.

| path | runs | cross-zone bytes per event | ingest p50 / p99, ms | small tenants' p99 | freshness p99, s | CPU-s per million |
|---|---|---|---|---|---|---|
| Inline | 3 | 165.2, 167.3, 167.7 | 22-25 / 39-62 | 41, 63 (two runs) | 3.7-3.8 | 7.65, 7.67, 7.84 |
| **Bulk above 16 KiB/s per gateway** | 3 | 41.2, 42.5, 43.1 | 116-121 / 227-234 | 45 (one run) | 3.9-4.1 | 8.58, 8.71, 8.72 |
| That without the cache | 1 | 42.5 | 111 / 224 | 36 | 3.8 | 8.54 |
| Bulk for every tenant | 1 | 9.5 | 132 / 236 | 238 | 4.2 | 8.43 |

| CPU-s per million | gateway | queue | writer | compactor | object store | others |
|---|---|---|---|---|---|---|
| Inline | 3.10-3.26 | 1.31-1.51 | 0.86-0.98 | 1.09-1.11 | 0.44-0.46 | 0.67-0.70 |
| Bulk | 3.16-3.32 | 0.82-0.89 | 1.44-1.63 | 1.12-1.21 | 1.16-1.20 | 0.71-0.80 |

So the path costs 0.95 CPU-s per million, of which 0.73 is in the stand-in, which a real bucket replaces. In a writer's profile, downloads take 12% and
serving the cache 7%. The queue saves less than its bytes suggest, because it still appends once per request.

These runs missed the target of 40 bytes: 77% of requests became pointers. A tenant near the threshold needs most of 50 s to cross it, and 4% of
the uploads' records fell back. A later build has records of 38 bytes, and inline it measured 128. There, one run of 180 s had 82% pointers and **26.8 bytes**.
In a closed loop of 4,096 requests, both paths carried 1.60 million events/s, with the gateways a third busy. So overload control on this path was not measured at saturation.

## Roofline in bytes

With records of 48 bytes. Only the rows in bold were built. The others subtract the measured traffic of one role, and so are the best that each could do.

| design | to the leader | replication | to the writer | total | a month at 15 million events/s |
|---|---|---|---|---|---|
| **Inline** | 32 | 97 | 37 | 167 | $130,000 |
| Follower reads | 32 | 97 | 0 | 129 | $101,000 |
| Zone-local routing, with writers in their leader's zone | 0 | 97 | 0 | 97 | $76,000 |
| **Bulk for busy tenants** | 8 | 24 | 10 | 42 | $33,000 + $14,500 for requests |
| **Bulk for all** | 1.9 | 5.3 | 1.9 | 9.5 | $7,400 + $14,500 |

Requests are those of 45 gateways: 900 uploads and 2,700 downloads a second. No routing gets below two copies of each record, and zone-local
routing also spreads each tenant over three writers, which multiplies its files. On top of the bulk path, follower reads could save 10 bytes at most, but lag tracking relies on only
leaders serving reads. Of the 9.5 bytes, about 6 are fallbacks. The other 3 are the floor of this design: pointers, claims and Raft messages.

## The default

`--bulk-path` is `auto`. It was `off` in 0.2.0, after an independent tester had found that a backlog [was never committed](bugs/bulk-backlog-never-commits.md) or
[filled the store](bugs/payload-backlog-deadlocks-store.md). Both are fixed, and the [fault suite](#the-fault-suite-on-minio) has since run on MinIO.

At full size the path saves an estimated $66,000 of $144,000 a month. Busy tenants pay with a p50 of 118 ms in place of 22, and a p99 of 228 in place of 40-60. That is inside the promised 300 ms, but leaves 70 ms
for an overload in place of 250. Agents batch for a second or more and keep several requests in flight, so they do not notice. A client that waits for each reply sends a fifth as many requests, and needs `ingest_path=inline`.

The first `auto` looked only at a tenant's own rate, so that no tenant could change another's latency. As a default, that would cost a small cluster in three zones up to $320 a month for each gateway, and five times the latency,
to save a few dollars.

| rule | outcome |
|---|---|
| The tenant's rate alone | Loses money below about 60,000 events/s per gateway. It remains as `on` |
| Also the gateway's total | One tenant's spike would move every busy neighbor to the slower path |
| **Also the total, to which a tenant adds at most a fifth of the break-even rate; or the tenant's own rate is above that** | Chosen. A spike still tips a gateway that was above four fifths |

A gateway that could not use the store logged that once and counted nothing, so no alert could see it. It now repeats its test every minute, and counts the requests as `bypassed`.

With the `object-store` role in three zones and two copies, its traffic crosses zones too: inline 168 + 115 = 283 bytes, bulk 46 + 229 = 275, for 7.93 and
8.68 CPU-s (one run each). That saves 3% for four times the p99. In one zone there is nothing to save. So `auto` needs a queue that spans zones and a store that is
in none. Preferring the local store for uploads and downloads was not tried.

## The fault suite on MinIO

[experiments/minio-faults/minio.patch](experiments/minio-faults/minio.patch) makes each object store of a development cluster a MinIO server, so that signals and emptied disks hit MinIO.

    ZORVANE_OBJECT_ACCESS_KEY=minio-user ZORVANE_OBJECT_SECRET_KEY=minio-password go test -timeout 60m ./test/fault -fault.ingest-path bulk -skip \
        'KnownBug|ObjectStoreLostForGood|CorruptCopies|ScanDoesNotKeep|UnreadablePayloadsAre|UnreadablePointerIs|SteadyState|HostileStore|UncommittedPayloadsSurvive|TestZoneIs|ResendOfALost|EachDisabledSafeguard'

Every tenant was on the bulk path. In one run, 35 tests passed, and none found a lost or duplicated event. Three failed because MinIO lacks a part of the harness: two cut the network to the store, which
the receiving process does, and one needs stores that report a zone. So a cut link to the store, and its injected errors and disk faults, were tested only on the `object-store` role. The skipped tests need that role's files, errors or zones, or
show a known bug or a disabled safeguard.

## Decisions

- **Objects mix tenants.** An upload costs as much as sending 75 KB through the queue, and at full scale only the largest tenant sends that much to one gateway in 50 ms.
- **A small batch is uploaded too.** Sending it inline would be cheaper, but a tenant's latency would then rise fivefold when another tenant gets busy. The price is at most $320 a month per gateway.
- **A cache for each zone.** With six writers it gains nothing: the CPU is equal, and the store serves 255 bytes per event instead of 177. It stays because ranged reads grow
  with the number of writers, toward one per request, or $50,000 a month at full scale. That figure is calculated. `--payload-cache-mib 0` turns it off.
  It is in the writers, since queue nodes would need the store's credentials.
- **The fallback is at 200 ms,** which leaves 50 ms for the append and 50 of slack. The upload goes on for a second, or no hedge would ever show that an endpoint is frozen.
- **The overload permit is released before the upload,** and that wait is subtracted from the latency signal. Otherwise the limit would read a slow store as a queue.
- **A partition starts with no floor and refuses all pointers.** That is simpler than giving it its creation revision, and also covers emptied disks.
  The floor in a log's base must be that of the base's index. With the newest floor there, a replay refuses acknowledged pointers, and all 60 seeds of the simulation fail.

## What failed

- **Replaying an unreadable pointer by appending its record again** lost at least ten requests in the first fault test. A writer had read and claimed them, and was killed before its
  commit. The payloads were corrupted after that, so each new copy lost to a position that held nothing. Verifying before the claim does not make a quarantined
  pointer unclaimed. It is now replayed at its own position.
- **A restore missed a tenant** that was created after the last change log and had only pointers in the queue, so writers would have dropped its events as a deleted
  tenant's. Running the restore test on this path found it.

## Reading and deleting payloads

A writer verifies each record before it claims the request. The writers of a zone share a cache of `--payload-cache-mib` each, so a zone downloads
an object once. A partition with a backlog reads only its own ranges, as does any whose cache is full or does not answer.
A pointer counts as its record toward backlogs, fair shares and a writer's load.

An object's name has an *epoch*, and a partition refuses a pointer whose epoch is below its *floor*, or if it has none yet. The gateway then appends
the record inline. Every four `--sweep-interval`, the controller:

1. lists the objects that are older than the previous epoch;
2. raises every floor to that epoch, and notes each partition's end;
3. waits until every partition is trimmed to that end, which follows the metastore's change log;
4. deletes those objects, and starts a new epoch.

## The current figures

This is the run of 180 s.

    zorvane bench --url GATEWAYS --cpu-node ROLE=URL ... --rate 1000000 --duration 180s --freshness-probes 5

One run on fifteen VMs of four cores in three zones without added delay, with TLS and one copy of each object under the
`s3` profile. A real bucket was not measured.

| measure | result |
|---|---|
| Requests that became a pointer | 82% |
| Bytes per event between zones, without the object store | 26.8, and 1.0 of etcd |
| Ingest p50 / p99, all requests | 118 / 228 ms |
| The same for the smaller half of the tenants | 22 / 47 ms |
| CPU-s per million events | 8.1 |
