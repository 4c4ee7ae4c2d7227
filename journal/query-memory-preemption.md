# A full query worker preempts queries

## Problem

A worker's query memory was [first come, first served](bugs/query-memory-went-to-the-first-query.md). A query's need is unknown before it runs, and nothing spills to disk.

## Options

Only the last was built. The others were rejected by reasoning.

| option | objection |
|---|---|
| Cap each tenant at its weighted share | A tenant that is alone has the whole pool as its share, and still holds it when the next one arrives. Its own queries still abort each other |
| Block a reservation until memory is free | Executors reserve while they hold a CPU slot, and without a context. Queries that each hold a part deadlock, so one must be aborted anyway |
| Admit queries by estimated memory | The size of a join or of its groups depends on the data |
| Preempt queries | Their work is lost |

## Design

- The victim is the youngest query of the tenant with the most bytes for its weight, counting the requester's new bytes. This is max-min fairness, and needs no sum of weights, which many tiny tenants would inflate.
- Within a tenant only an older query preempts, so the oldest always advances. Workers must agree on the order, or two queries abort each other on two workers.
  A query's ID now begins with its start time, which changes no message. The random IDs of release 0.3.0 sort as younger, in one order on all workers.
- A victim's context is cancelled, since it may be waiting for a CPU slot or a read. Meanwhile the requester borrows from an eighth of the pool, so that it need not block.
- The coordinator repeats a query up to three times, with its first age. It waits one to two times the failed attempt's duration. Otherwise two tenants that each need over half of the pool
  could preempt each other in turn just before the end.

## Numbers

One run each, with one query worker and default limits, on three cores of a busy machine. The earlier numbers are those of the tests that found the bugs.

| load | before | after |
|---|---|---|
| 30 queries of 256 to 273 MiB, beside another tenant's 8 joins of 0.7 GiB | 5 refused | 0 refused |
| 8 clients that repeat such a join, for the time of 16 sequential ones | 0 results, 57 refusals | 6 results, 4 refusals |

With `query_concurrency` 2, the second load had 17 results. The gap is the victims' lost work and the joins that were unfinished at the end; they were not measured apart.
Queueing a tenant's new scans behind its preempted ones should close it, but would delay its small scans too. That was not tried.

## Limits

Compiled plans and results in transit are not preempted. A victim that only holds groups on a worker releases them when its coordinator next sends it a task or ends.
Until then a requester gets no more than the borrowed eighth, and may be refused.
