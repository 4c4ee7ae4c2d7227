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
