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
