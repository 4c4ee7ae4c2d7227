# Readiness, scraping and real clients

## When may the next node stop?

A restarted queue node answers `/healthz` and holds its lease before it votes. Stopping the next one in that time leaves a partition
without quorum. `zorvane_queue_rejoining_partitions` was the first candidate for a signal, but it needs the metrics credential, and it
is 0 on a node with an empty disk that has not yet read its partitions. So each role has a `/readyz`, and the queue's also compares
its voting replicas with the topology.

Time from SIGTERM to ready under 4,000 events/s, in one run on a loaded machine:

| role | time |
|---|---|
| metastore | 1.2-1.5 s, of which 1.0-1.2 s is the stop |
| gateway | 1.2 s, of which 1.1 s is the stop |
| queue | 0.4-0.7 s |
| others | 0.1-0.2 s, and twice 1.1-1.2 s |

No request failed after its retries, and ingest p99 stayed at 29-36 ms.

## The scraper's credential

`/metrics` first needed the cluster's token, which can also append to any partition. Unauthenticated metrics would show tenant IDs
to anyone on the network, and a configured token is one more secret on every node. A second token derived from the cluster secret
needs no configuration. Its cost is that it changes only with that secret.

## What the tests found

- The flag library named the variable of `--s3-listen` in a way that no user would guess, so the example deployment's object store would
  have listened on loopback. A test now derives every variable from its flag.
- An alert on `zorvane_controller_elected` does not fire when the metastore loses quorum, because the controller's lease cannot
  expire then. The quorum has its own alert.
- The first Collector test passed too early. The attempt whose reply was dropped had already stored the records, so the count was
  right before any retry. The test now waits until each failed body has been repeated and acknowledged.
- The Go SDK's HTTP log exporter gives up on a broken connection (`EOF`). No reply of the server can change that, so the test puts it
  behind a proxy that answers 502, and the docs say so.
- No real client needed a change in the gateway.

## What the tests cover

Each test runs real processes, and all but `DataOfEachRelease` use TLS on every listener. The first four run under 4,000 events/s and continuous queries, and require that
no request fails after its retries and that every event is stored once.

| test | what it does |
|---|---|
| `RollingRestart` | Restarts all 20 nodes in turn, then each metastore, object store and queue node with an empty disk |
| `RollingUpgrade…` | Upgrades to a build with another message and stored format, rolls a node of each role back and forward, and raises the version |
| `ReplacingANodeOfEveryRole` | Adds and removes a node of each of the nine roles |
| `ExternalEtcdAndMinIO` | Ingest, compaction, retention, backup and `verify` |
| `Restore…`, `Rollback…` | Restores after the loss of every metastore disk; rolls back every metastore disk, and every queue disk |
| `GatewayRestarts…` | Restarts each gateway behind HAProxy, in HTTP and in TCP mode, under HTTP/1, HTTP/2 and gRPC clients without retries |
| `Revocation…` | Revokes keys while a gateway cannot reach the metastore |
| `DataOfEachRelease…` | Starts on the [data of each release](../docs/formats/README.md) |
| `Interfaces` | The CLI, the OpenAPI file, a request in flight at SIGTERM, and the rules in Prometheus 2.34 |

In two runs on a shared 32-core machine, the slowest ingest request of `RollingRestart` and `Replacing…` took 112 ms, and the slowest query 850 ms,
retries included. Every metric in the rules is checked against the nodes' output, and three alerts are provoked.
The thresholds are not tuned on production traffic.

What was run: the unit's `ExecStart` line with these environment files and `ZORVANE_BOOTSTRAP=true`, as 27 processes in three network namespaces on one
machine, with ingest and queries while one "machine" was killed. The unit passes `systemd-analyze verify`, but was not run under systemd.
There is no container image or Kubernetes manifest.
