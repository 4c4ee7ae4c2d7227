# A slow queue leader that still replies

## Problem

In the run at full size, 4.4% of the appends were hedged, some failed, and every gateway throttled at 60% of its CPU. Capping one leader's replication links at 88% of
their rate reproduced that on one machine: 22-29% hedges, thousands of 429s, and a p99 of 0.9-1.2 s for small tenants.

The client judged a node by the time since its last reply, a refusal included. So a leader that replicated less than it received stayed healthy, and got every first copy.
Hedges did not lower its load. Once their credit was spent, requests waited with their permits, which filled the one limit of each gateway.

## Options

| option | outcome |
|---|---|
| More hedge credit | Not built. The slow leader still gets every first copy, and the others get them too |
| A leader is unresponsive while its oldest unanswered append is older than 100 ms | A prototype ended the 429s, at a p99 of 110 ms. Not adopted: the threshold must exceed the latency of every healthy cluster, and *unresponsive* also starts probes and makes a gateway fail fast |
| **Compare the leaders of a route by their delay** | Chosen. A copy leaves the first partition only if another's leader is 40 ms faster, so equally slow leaders keep their order and their tenants' segments stay few |

The delay is the age of the oldest unanswered append, or the last latency while that decays over ten times its length. Without the second term, an avoided leader looks idle
as soon as it has answered, and a gateway with little traffic tries it with every request. An overflow route never leaves for a shared partition by delay, because a spike would
then queue in front of quiet tenants.

## Result

`TestSlowQueueLeaderIsAvoided` delays every reply of one of three nodes by 200-400 ms, at 200 requests/s. One run each:

| | hedges | p99 |
|---|---|---|
| Without the comparison | 311 of 1,192 requests | 107 ms |
| With it | 9 of 1,195 | 32 ms |

That load is too low to spend the hedge credit, so the test judges the hedges. The decay's own gain was not measured.

`zorvane_gateway_append_failures_total` now has a `reason`, and `zorvane_gateway_append_diversions_total` counts the copies that avoided a leader. Either would have identified the incident.

## One connection for each follower does not bind

A leader sends all payloads to a follower over one connection and one goroutine: about 55 MB/s at full size. `BenchmarkBesideHeavyTenants/tenants=8` carried 735 MB/s through three
leaders on loopback, so 245 MB/s on each link, with three nodes and the clients on four CPUs and a p99 of 27 ms for the other appends. It was left as it is.
