# A node that cannot reach the object store

## Problem

A node whose path to the object stores failed kept its lease and answered pings, so it kept its work. A [query worker](bugs/worker-without-object-store-delays-queries.md)
made its tenants wait 40 s for each query, a compactor failed its jobs, and a controller could not write the change log. The status was green.

The node cannot tell by itself whether it or the store is at fault, and the right reactions are opposite. If the store is down, moving work only empties caches,
and failing fast turns a stall that costs time into errors.

## Decision

The node asks a catalog, with the call that already confirms endpoints. It is *impaired* only if it has lost enough endpoints to fail a read or an upload,
a live catalog reaches one of them, and a second probe after that answer fails too. Without the second probe, every node would be impaired for a moment when a store returns.

The mark is a field of the node's session, which makes it unavailable. Placement, compaction and query routing already skip unavailable nodes, so no role needed code of its own, except
that a catalog leaves the election. The node also ends its running requests to those endpoints, which moves a query without the metastore.

| option | why not |
|---|---|
| Drop the lease | The node would look dead, with no reason in the status, and a catalog can still list files |
| Routers learn from refusals | Every router pays the first timeout again, and the other roles stay as they were |
| Probe every endpoint all the time | 100 nodes and 108 stores at 2 a second are 21,600 requests a second. A probe follows only an unanswered request, or 30 s of silence |

A probe reads an absent object, which costs a twelfth of a listing at S3's list prices.

## What remains

- The first queries on such a worker wait for the detection: 0.5 s, then two probes of 2 s, and up to a second of polling.
- A path that is slow or loses some packets, but answers, is not detected.
- With one catalog, that catalog's own failure looks like the store's.
