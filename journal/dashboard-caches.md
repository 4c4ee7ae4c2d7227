# Dashboards' caches, and the fixed cost of a statement

[Slices of event time](time-slices.md) have since replaced the caches of results that this entry tunes.

## Problem

In the [full-size run](scale.md#forty-one-minutes-in-three-zones), dashboards scanned up to 430 million rows a second, and collapsed on cold workers.
The causes below come from that run's metrics and from the code. None of the changes has run at that size.

## The fixed cost of a statement

CPU ms of a new statement over an empty table, without the idle cluster's. Three development clusters took turns on a busy 32-core VM, 600 statements a round.

| build | gateway | worker | catalog | metastore | all, by round |
|---|---|---|---|---|---|
| `cda77a7` | 0.41 | 0.46 | 0.32 | 0.19 | 1.84, 1.02, 1.31 |
| gRPC and etcd's read | 0.83 | 0.94 | 0.71 | 1.45 | 3.83, 3.48, 4.44 |
| gRPC and the [poll of the members](lookups.md#second-pass-decisions) | 0.70 | 0.88 | 0.46 | 0.11 | 2.20, 1.79, 2.47 |

The poll had been [judged by the whole cluster's CPU](rpc.md#back-to-grpc-and-to-etcds-own-read), but a selective search is mostly this cost, so it is back, unchanged.
It is one round trip in place of two. Most of the remaining difference is probably the two gRPC calls, which stay.

## Why rows were scanned again

| cause | evidence | change |
|---|---|---|
| The window's start cuts row groups that span up to a minute, and each refresh scans those whole | From 110-135 to 250-270 million rows a second, exactly when the run was 15 minutes old | None. Results by time slice would still decode the row group for the slice that is cut |
| Entries of replaced files never left, so each small tenant grew toward an equal share, and eviction took the large tenants' entries in use | The fullest result cache was at its limit from minute 10. The size of the effect is unknown | Eviction first takes entries unused for 330 s |
| A row group's result is first hit 14 minutes after its scan, and entries without a hit are evicted first | By reading | A hit of a file also counts for its row groups |
| The first 16 MiB of small files stayed on the coordinator. So a prefetch cached new ones there, the refresh sent them elsewhere, and they moved back as the window slid | A test with 202 files | A plan that has once exceeded that size hashes all its files |

## Cold workers

When six workers joined, up to 3,900 queries a second got `query_scan_queue_full`, since a new coordinator knows no panel as a refresh. That ended after two minutes.
After the zone's loss that queue was short. Instead, 1,000-1,800 queries a second were cancelled on the six sampled workers, one had 108,000 goroutines, and moved tasks rose from 3 to about 80 a second.

Finished files were cached, so "a timeout caches nothing" was a wrong guess. But:

- The cache was checked only at a task's start, so each overlapping refresh queued its own scan of the same files. Now one scans and the others wait.
- Until a plan had succeeded, its tasks went to the least loaded worker, where the next attempt did not look, and its row groups were not cached. A plan is now known from its first start.
- Slow probes of a saturated worker move its files and tenants to colder ones. This is unchanged, and may be what sustains the collapse.

The freshness of over 120 s was that of the probes' queries: the writers' backlog was at most 50 s, which misses the limit too.

## Ingest beside the three failures

In the calm period only the gateway with 21% steal time throttled. During the spike all 15 did, whatever their steal time, on machines that were about 60% busy,
and each hedged 210 appends a second in place of 21. 593 appends a second failed, while queue machines were at most 63% busy and synced within 8 ms at p99.
So it was no general shortage of CPU. Why appends failed was not traced.

## Counting

From 1,000 files, `count(*)` without a filter or groups adds the listing's row counts, and opens only the files that the range cuts. Below that it still opens each, and so reports a missing one.
This breaks no promise: the result is the exact count of the committed snapshot, never a partial one. Pruning and the result cache also answer without opening a file, and `zorvane verify` is what reports a lost one.
