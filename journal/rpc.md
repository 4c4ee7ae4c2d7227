# Calls between nodes

## Problem

Every internal port must need the cluster's secret, including etcd's peer port, which has no authentication except client
certificates. And one tenant's large reply must not stall another's call.

## Decisions

**Certificates are derived from the secret.** Each node derives the same authority, so mutual TLS needs no files, and the
validity period is unbounded because a clock can be wrong by months. The cost: nodes authenticate the cluster and not a host, and
changing the secret needs a restart of every node.

**Connect over pooled HTTP/1.1, not gRPC.** Go's HTTP/2 server gives a stream and its connection the same 1 MiB window, so one
unread body stalls its siblings. With a connection per call, cancellation is a close. This was reasoned, not measured.

**CBOR, not generated Protocol Buffers.** Messages are plain Go structs, with no generator in the build. Hot payloads are byte
strings in their own formats, and the queue, which makes a call per ingest request, upgrades a connection to a raw stream.

## Without Connect and http.Transport

A profile of an empty query showed that a gateway spent about 30% of its CPU in Connect's layers and in the two goroutines of an `http.Transport` connection,
each of which wakes a thread. The client now writes its request and reads the response in the calling goroutine, over its own pool of connections. The
server is a plain handler. An empty statement went from 7.5-8.2 to 6.6-7.3 ms of CPU
([lookups.md](lookups.md)).

Nothing reads from an idle connection, so a non-blocking read checks it before each use. If a pooled connection fails anyway, as after the peer's host
restarted, all its siblings are closed, and only an idempotent request is repeated.

## Frames

With the client's hand-offs gone, `net/http` was still about a tenth of a coordinator's CPU for a lookup and a fifth of a catalog's: a goroutine that watches the connection,
the system calls that start and stop it, and the parsers. The first request on a connection now asks for an upgrade, after which requests and responses have an 8-byte
header. A connection serves one path, so there is no routing, and a goroutine watches it only once a call has run for 20 ms.
Plain sockets use the queue's raw system calls; beneath TLS they do not, and that was not measured.
Together they took an empty statement from 31 context switches to 19 ([lookups.md](lookups.md)).

## One transport

At first both sides also spoke the release's Connect protocol, so that its nodes could call newer ones. That took a second encoding of the request and of its
timeout, two ways to read a response, and a server mode that only the tests used. The docs never promised a mixed cluster, and query workers already had to restart
together, so it was removed. The cost is that an upgrade stops the whole cluster.

| option for the first call on a connection | |
|---|---|
| Upgrade, then send the frame, as raw streams do | One more round trip after each cancelled call, which closes its connection. Not built |
| The frame is the body of the upgrade request | Chosen: one encoding, and the same number of round trips as before |

The request has no `Content-Type`, so the release answers 415 without running a handler. A request without `Upgrade` gets 426. A gateway of each build was
added to a development cluster of the other: it ingested, since the queue's streams are unchanged, its queries got 503 with the cause, and `zorvane status` failed and named it.
A new metastore member beside the release's only said that they were unreachable, so its log now has the last failure of a call.

## Back to gRPC, and to etcd's own read

Rolling upgrades freeze the transport, so it had to be settled first. The frames and the snapshot poll ([lookups.md](lookups.md)) had each been justified by an empty statement, on one machine, without TLS.
The rule, fixed beforehand: keep one only if it gains 5% of the cluster's CPU or 20% of a panel's latency.

18 virtual machines of 2 cores, TLS, five metastore members, 600,000 events/s from 4,000 tenants, 80 dashboards. Their network is tunnelled, and costs more than a real one.

The first design started a new cluster for each run of 40 s. It was stopped after two rounds, because runs of one variant differed more than the variants did:

| variant | CPU-s per million events | panel p50, ms |
|---|---|---|
| frames and poll | 9.61, 8.73 | 23.4, 19.7 |
| gRPC and poll | 9.81, 9.31 | 24.7, 22.7 |
| frames and etcd's read | 9.13, 9.19 | 27.7, 23.4 |

In the second, every process of one cluster switched by the wall clock, in blocks of 10 s in a rotating order (`experiments/framed-rpc/alternation.patch`). Mean and standard error of nine blocks each. CPU lacks the final compaction.

| variant | CPU-s per million events | of that, query workers | metastore | panel p50, ms | panel p99, ms |
|---|---|---|---|---|---|
| frames and poll | 7.83 ± 0.12 | 0.235 | 0.476 | 29.8 ± 2.2 | 116 ± 6 |
| gRPC and poll | 8.01 ± 0.12 | 0.263 | 0.469 | 27.1 ± 3.1 | 128 ± 10 |
| frames and etcd's read | 7.89 ± 0.13 | 0.237 | 0.555 | 28.2 ± 2.3 | 125 ± 5 |

The frames gain about 2% of the CPU and the poll 1%, and neither gains a tenth of a panel's latency. Both were removed; the poll [came back](dashboard-caches.md#the-fixed-cost-of-a-statement). The poll also missed its 20 ms about every 15 s on each catalog,
and then read through Raft for a second anyway. Connect was not measured again.

The smallest queries pay for this. On one machine, with the builds alternated twice, a search for an absent UUID went from 1.9-2.1 to 5.2-5.6 ms of CPU, and from 1.8-2.0 to 3.8-4.1 ms of latency.
Half of the added CPU is in the metastore, so the poll is the one to bring back for a cluster that mostly serves lookups.

The first decision above was a wrong guess for this library: grpc-go refills a connection's window without waiting for readers, so an unread reply stalls only itself. A test now shows that.

What the pool had given for free, and how it is kept:

| property | now |
|---|---|
| One port, one credential, and errors that name a wrong secret or a starting node | gRPC runs on the same upgraded connection as the queue's streams |
| A ping is not behind a large reply | One connection per node and procedure |
| Memory for a reply is reserved before it arrives | The reply is a stream whose first bytes are its size. At most 1 MiB arrives earlier |
| The first call after a restart succeeds | A connection whose dial failed is replaced, not left in gRPC's backoff |
| No call waits in TCP's backoff after a partition | `TCP_USER_TIMEOUT` of 3 s. gRPC's keepalive takes at least 10 s, and would end the jobs of a starved compactor |
| A handler's panic fails one call | An explicit `recover`, which `net/http` had supplied |

So the code is no shorter. What went is a wire protocol, a disconnect watcher and a linearizability argument of our own. A large reply is now copied twice more.
