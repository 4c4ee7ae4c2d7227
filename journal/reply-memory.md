# Reply memory

## Problem

A worker's memory limit ends when it has sent a result. The gateway then held the result until the client had read it, uncounted, and an
export held two pages of up to 64 MiB. Tails and traces had no write deadline either.

## Options

Only the last was built.

| option | why not |
|---|---|
| Hold the `query_concurrency` slot until delivery | 32 slots of up to 1 GiB bound nothing, and slow downloads would block the tenant's dashboards |
| Charge a result after it has arrived | All concurrent results are allocated before the first is refused |
| Reserve the largest size before the query | Two queries would fill the budget |
| Spill to disk | Another budget, on a role that needs no large disk |
| **Reserve at the header of the RPC response** | The size is exact and nothing is allocated yet. A refused result wastes its query, within the tenant's own limits, and one connection |

The sharing rule is that of ingest bodies. Exports have their own budget, because they last for minutes. A running export cannot report a 429,
so it must never need more memory: without room for a second page it reuses half of the page that it has sent. That also makes early
exports return memory to later ones.

## Result

One tenant reads 100 exports of 300,000 events of about 420 bytes, at 200 KB/s each, for 40 s. One run each on a development cluster:

| build | gateway RSS before | peak | exports admitted |
|---|---|---|---|
| `cda77a7` | 141 MiB | 10,876 MiB | 100 |
| with the budgets | 143 MiB | 746 MiB | 100 |

The tenant's share is 256 MiB. The rest is presumably the collector's headroom and the index of each page's cells, which is not charged. The cost of smaller
pages to the throughput of many concurrent exports was not measured.
