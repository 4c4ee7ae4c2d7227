# 40,000 tenants

## Problem

The full size has 40,000 tenants, most of which send once a minute. Creating them took 151 s, and left the idle cluster 4.8 GiB larger. Some work also grew with tenants times partitions, or times gateways.

## Shards

When a shared partition moves, each tenant's next request chooses its shard again. That formatted, hashed and sorted every partition. It now hashes names that were formatted once, and searches
for the best partition three times. The shard is the same.

| partitions | before, µs | after |
|---|---|---|
| 600 | 90 | 7.0 |
| 2,000 | 325 | 22.5 |

A move costs a gateway at most 0.3 CPU-s with 600 partitions, spread over a minute. It is still linear. Caching the top of each ranking would remove that, but needs a second path for topologies in which the top has no valid shard.

## Quota leases

A lease started empty and lost its tokens after a minute, so nearly every request of a small tenant waited for a call to the bucket's owner.

I first meant to grant a small allowance after every idle minute. That adds to the *rate*: a tenant whose burst is an hour of its rate could have sent three times its quota again through idle gateways.
Now a lease starts once with its even share, which is 5% of the burst over all gateways, and keeps that much while idle. These equal tokens that were leased long ago, so the bound of 1.1 bursts holds.
A gateway's restart, or a changed quota, grants its share again.

In the simulation, a tenant with the default quota that sends 120 events a minute through 40 gateways makes no call in 12 hours. The list of owners is now computed for a call, and no longer kept per tenant.
Lease calls were about 3% of a gateway's profile at 300,000 events/s; their removal was not measured by itself.

## Creation

A tenant and its key took about 21 metastore calls, 6 of them writes, and then waited about 0.4 s for the change log. With 64 at once, that wait allowed 150 a second whatever the CPU.

One run each, on 4 shared cores. CPU covers all server processes, and includes 3.3 s for their start.

| change | tenants | seconds | CPU-s |
|---|---|---|---|
| 64 at once, with batched calls | 4,000 | 26.2 | 41.5 |
| 1,024 at once, without them | 4,000 | 8.8 | 31.4 |
| 1,024 at once, with them | 4,000 | 6.0 | 22.4 |
| The same, with 256 markers against equal key hashes | 6,000 | 9.5 | 31.5 |
| with 4,096 markers | 6,000 | 8.5 | 27.9 |

**Most of the gain is the driver's concurrency,** which any provisioning tool can use. Batching does nothing at 64, where calls seldom overlap. The commit that added it says that it halves the CPU, which is true only of both together.

Batched calls have one transaction in flight, and the next takes all that arrived meanwhile. Only small reads and audit entries use them, since a shared transaction fails and waits as one.
An audit entry no longer reads before it writes: its first write requires that the key is absent, so a delayed one cannot undo the outcome.

On 32 idle cores, 40,000 took 42 s and 327 CPU-s, before the last change. **The target of 30 s is missed.** Two fifths of the CPU are the metastore's, and a third goes to the other nodes, each of which decodes and saves every tenant.

## Memory

It was mostly garbage. The runtime keeps a heap of twice the live size, the ballast counts as live, and a cluster that has never allocated much has not touched those pages.
`tuning.ReleaseIdleMemory` returns them when a process would need over eight intervals of 20 s to use them again.

| 40,000 tenants, anonymous MiB over an empty cluster | after creation | 45-50 s later |
|---|---|---|
| One collection, on 4 cores | 4,990 | 1,765 |
| Two, which also empty `sync.Pool`, on 32 cores | 4,326 | 1,400 |

**The target of 1 GiB is missed.** 480 MiB are in the metastore, which also maps 360 MiB more of its files, and the rest is 40-75 MiB for each node's view. Queue nodes, deduplicators and compactors
check no keys, but any node's saved view can serve a peer or a restore, so they keep them.

With every tenant sending 10 events a minute, the cluster used 0.7 cores and 3.2 GiB, with an ingest p99 of 27 ms and no failure in 86,666 requests. Nothing in the gateways' profile depended on the number of tenants, except cache misses.
The controller's retention sweep was 15% of the catalogs.

## Three metastore writes per commit, which stay

A cycle raises its claimed positions, confirms the claims that it used, and commits. Each write closes a [bug](bugs) that lost or duplicated events.

- **Confirming in the commit** would save one. But a claims partition that is rolled back between the claim and the commit would then go unnoticed for a whole upload, during which a retry can win the same claim.
- **Batching a writer's pipelines** joins only calls that overlap, and the pipelines are staggered on purpose.

- **Confirming in the deduplicators,** once for many writers' calls, would keep the guarantee. But it adds a transaction to each cycle of a small cluster, and a way to fail.

None was built, because the writes do not bind. `experiments/measure_commits.sh` runs the three writes and four reads of 1,400 pipelines of 300 writers, which is the estimate for full size, against three members with 4 idle cores each
and fsync on one shared disk. Three runs of 8 s each:

| | as it is | without the confirmation |
|---|---|---|
| At 700 commits/s: median of a cycle's seven calls | 18, 19, 16 ms | 11, 12, 11 ms |
| p99 | 51, 150, 158 ms | 170, 61, 126 ms |
| Most commits/s | 2,831, 2,733, 2,947 | 4,492, 3,973, 3,975 |

So the store takes four times the load, and leaving a write out does not move the p99. The members had no watchers and no network delay, and no change log was read. With one core for each member, one run gave 961 and 1,917 commits/s.
The confirmation costs that much because it compares and writes a key for each shard.

## Claim shards that split, which were not built

A lookup probes every table of its shard. `go test ./internal/ingest/dedup -bench 'Index$' -benchtime 90000x` grows one of 8 shards to its part of 720 million claims, the estimate for full size, at an average of 1.9 µs a claim (one run).
At 200,000 claims a second that is 0.4 cores over all shards, and under one even if the last claims cost twice the average. More shards would add calls to every cycle, and keys to every confirmation. A cluster that expects many more event IDs sets `--claim-shards` at its start.
