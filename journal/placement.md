# Placement: shared partitions, overflow partitions and hedges

## Problem

A partition is first in, first out, so a backlog delays everyone behind it. Shuffle sharding alone does not prevent that: a tenant
on 4 of 300 writers shares one with a 60-writer tenant 59% of the time. An election takes 1-2 s, and ingest p99 must stay under
300 ms while a queue node is dead or frozen.

## Options for a growing tenant

| option | problem |
|---|---|
| Widen its shard over more shared partitions | Its backlog reaches more quiet tenants the more it grows |
| Move it when a controller notices | The backlog builds in a shared partition until then, and nothing moves without the metastore |
| Cap its use of shared partitions, and send the excess to an overflow pool at once | Chosen. Deduplication does not depend on placement, so a gateway needs no agreement to move |

Only the third was built. Gateways rank free overflow partitions by the same rendezvous hash, so they agree on which to use before
any is reserved.

- **Rates are in decoded bytes**, because the quota owner already sums those over the cluster. Queue bytes would need a second
  reporting protocol. The cost: incompressible data can put 8 MiB/s in a shared partition, where typical events put about 1 MiB/s.
- **The cap is divided by demand**, not by the number of gateways, or a tenant on one of 30 gateways would overflow at 1/30 of it.
  A burst can still put one second of the cap through each gateway.
- **The quota owner reserves and releases.** If each gateway did, one that saw no traffic would release what another needs.
- **Backlog comes from append replies**, so nothing polls. A reading expires after 1 s, so a refused tenant gets some requests
  through each second, and they refresh it.

The thresholds of 8 and 64 MiB/s are not tuned. They put a tenant of 20,000 events/s at the limit of shared partitions, and spread
3 million events/s over 19 overflow partitions.

## Hedging

A frozen node returns no error, so failover on errors is not enough. A fixed delay of 80 ms is above the 50 ms target for a healthy
p99 and leaves time for a second hedge within 300 ms. In simulated time with 5 ms appends:

| case | latency | copies sent |
|---|---|---|
| Healthy | 5 ms | 1 |
| First two partitions return errors | 5 ms | 3 |
| Leader frozen, not yet noticed | 85 ms | 2 |
| Leader known to be unresponsive | 5 ms | 1 |
| Every append takes 300 ms, reserve spent | 300 ms | 1.1 |

The last row is why hedges have a budget: without one, an overloaded queue would get every record two or three times. The first copy
is sent from the request's own goroutine with a pooled timer, so an append that is answered in time starts no goroutine.

On `zorvane dev`, on a busy 32-core machine, with 60 tenants sending 1,000 requests/s of 25 events in open loop and without retries.
Each phase has 5,000 requests, and its fault starts after the first 500. No request failed.

| phase | p50 | p99 | maximum |
|---|---|---|---|
| Calm | 8.7 ms | 14 ms | 21 ms |
| One queue node frozen (each of the three in turn) | 9.5-10.0 ms | 88-91 ms | 98 ms |
| That node resumed | 8.7-9.0 ms | 16-18 ms | 57 ms |
| One queue node killed and restarted | 9.1 ms | 19 ms | 45 ms |

This load is far below the peak, where the same measurement is still missing.

## Draining

Draining seals a partition, because a gateway with an old view can still append to it.
