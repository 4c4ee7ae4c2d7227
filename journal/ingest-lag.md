# How complete an answer is

## Problem

With two of six queue nodes dead, a query returned 200 with `stale: false` and none of 2,412 acknowledged events. The snapshot was
current, but the writers were not. Forced compaction had a related flaw: it waited for each partition's end offset, and a request
whose claim went to a hedge that was appended later was not committed by then.

## Options

| option | verdict |
|---|---|
| One watermark for the cluster | Every tenant gets the worst backlog |
| The tenant's current shard | Misses failovers |
| Ask the queue for each query | The load grows with queries times partitions |
| Wait for the tenant's end offsets three times in a row | Correct, but under steady traffic each round takes a flush interval: up to 9 s, and three times any backlog. Not built |
| Each commit lists the claims that it lost | Exact, but adds metastore writes for every hedge, and state that someone must delete. Not built |
| **The end offsets once, then twice the offsets that writers have read** | Chosen. A record wins a claim only after a read, and what was read commits within an upload's time |

Each catalog takes a cut every 500 ms, and every 150 ms while a query waits. It keeps 96 cuts, thinned by age, and evaluates a
tenant only when asked. So there is no state per tenant, and dropping a cut only weakens the bound: by at most 25% in a simulated
stall of one hour.

Without both rounds of read offsets, the simulation fails at its tenth seed. Without only the last, 1,500 seeds pass, because the
model claims a request and its event in one step. A directed test covers that round.

## A wrong guess

Only the leader remembered each record's tenant at first, which left the WAL unchanged. After an election, the backlog counted for
everyone. That seemed rare, but the first cluster test hit it: an idle tenant got a 503 for another tenant's stalled record, most
likely because leaders are balanced just after a start. The Raft command now ends with the tenant's hash, which costs up to 10 bytes and one
small allocation per request and replica. The test has passed since.

## The reference point

The bound first referred to the end of the query, so the coordinator and the gateway added their own time. A query of 76 s on a cluster
without ingest then reported 76.5 s, and warned of missing events. An alert that treats a large lag as no data would never have fired on a slow rule.

It now refers to the moment when the request was sent. The catalog measures it later than that, so its figure holds unchanged, and after
`wait_for_ingest` it is zero. A client knows that moment on its own clock, which it never did for the end of the query: the history checker
already used the start. Measuring again after the scan was rejected. It costs a second call, and a busy tenant would still report the query's duration.

## Figures

A default development cluster on a busy machine with 32 cores, one sender that pauses 10 ms between requests, one run:

| measure | median | maximum |
|---|---|---|
| `lag_seconds`, 287 queries | 1.8 | 3.4 |
| Seconds for a query with `wait_for_ingest`, 66 queries | 1.9 | 3.2 |

The idle cluster took 18% of a core, against 12% for `cda77a7` at the same time. The growth is in the metastore, queue and catalog
roles, and includes other changes. The cost at hundreds of partitions is not measured: it is one Raft read per partition and cut, and
one call per queue node would be the next step.

## Limits

A partition without a quorum raises every tenant's lag [if a gateway is lost with it](partition-outages.md). A quarantined record is committed but
not visible, so it makes its tenant's lag unknown.
