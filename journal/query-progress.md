# Progress, partial results and the history of queries

## Problem

A scan of a minute showed nothing until it ended, and its reply did not say whether it had queued, been throttled or computed.

## Transport

| option | why not |
|---|---|
| A streaming call from the coordinator | Every query would take a second kind of call, and its failover and hedging would need a second implementation |
| The client polls `GET /v1/queries` | It needs the ID before the reply, and two connections |
| **The gateway polls the coordinator beside the ordinary call, and writes NDJSON** | |

The first poll is after 400 ms, so a quick query costs nothing, and its stream is one line: the ordinary reply. The status is sent with the first line, so most errors keep theirs. A coordinator of
release 0.2.0 fails the polls, and the client gets only the result.

## What counts as progress

A file counts when its task is merged. By itself that would be coarse: a worker took turns among its 24 tasks, so they would all end together. A worker now starts only as many files as fill its scan slots.
On 100 files of 14 million rows and 4 cores, the first partial result came after 0.8 s, and each later line had 2 to 7 more files. Counting row groups would need the workers to report during a task.

A join spends three quarters of its CPU after its last file, so merge tasks are counted too.

A partial result finalizes a copy of the coordinator's state, at most every 300 ms and up to 4 MiB. It replaces the previous one, because rows can leave a top list or a `LIMIT`. Files are taken from the newest on, and the covered range
ends at the newest file that is not done. Groups that the workers hold have no partial result, since each would cost a merge of everything.

## History

A dashboard sends 50 queries a minute, which would displace the slow query that someone is looking for. So a tenant has 50 entries for quick successes and 50 for the rest, in a cache that tenants share by weight.
`cpu_ms` is the thread CPU time that the fair scheduler already measures. It omits the network and garbage collection.

## Parameters

`$name` was a legal field name. Reading an unbound one as a field would turn a forgotten parameter into an empty result, so `/v1/query` refuses it, and such a field needs quotes there. A value is bound as the constant of its literal,
so pruning and slices treat both alike, and it is part of a cursor's authentication.
