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
