# Upgrades and drains

## Problem

Every upgrade stopped the whole cluster, and a node of another release showed as ready while its calls failed. A gateway closed its listener at SIGTERM, before a load balancer could know.

## The cluster version

| option | |
|---|---|
| Negotiate on each connection | Covers messages, but a stored record has no peer to negotiate with. Not built |
| Switch by itself once every node is upgraded | The last restart would end the chance of a rollback, just when the new release first carries all the load. Not built |
| One number in the metastore, raised by the operator | Chosen. It only rises, so a stale view is safe, and ingest still needs no quorum |

A raise and the registration of an old node must exclude each other. The registration compares the version's key, and the raise compares the range of node records; a test races them 100 times.
A node that is down blocks the raise, because it may be cut off and still running.

Nodes start without the metastore, so registration alone would refuse too late. A node first checks the version in its saved view. That leaves one window: with an empty disk, as a metastore member, or if it was
stopped before the raise, an outdated node runs until its first registration. There it relies on readers that fail on an unknown format.

The second build of the test is this tree under `go build -overlay` (`test/nextrelease`), so the product has no code for a release that does not exist. Its gate is a global variable, which a real change should not copy.
The test's first last step, that the old `verify` fails after the raise, was wrong: `verify` reads none of the changed values. It now loads the view with the old code.

## On separate machines

18 virtual machines of 2 cores in three zones, 35 processes, TLS between nodes, HAProxy in front. A closed loop of 60 s reached 1.27 million events/s, so the load was 640,000, with 85 dashboards, for 230 s.
All processes were restarted with the next build in 200 s, and then the version was raised. Each run stored its 147 million events exactly once, and no attempt and none of 15,640 panels failed.

| run | ingest p99 | in the worst 10 s | throttled attempts | freshness, maximum | panel p99 | in the worst 10 s |
|---|---|---|---|---|---|---|
| 1 | 78 ms | 2,484 ms | 124 | 4.5 s | 192 ms | 868 ms |
| 2, a later build with batched TLS | 54 ms | 129 ms | 0 | 4.8 s | 218 ms | 1,373 ms |

The bad 20 s of the first run were at the first gateway's restart. Eight more restarts of gateways, five of them with that build, did not repeat it. They showed up to 33% of steal time on the gateways' machines, and two gateways
of three are at 75% of their capacity. That is the likely cause, but steal time was not recorded in the first run. Panels are slowest when a machine's query worker and catalog restart.
With little data, the same restarts kept every panel under 160 ms, which points to cold caches and not to reconnection.

## From 0.2.0

The gate is that nothing is lost, with an ingest p99 under 300 ms. [The measurement](experiments/upgrade_latency_test.go.txt) runs as a file of test/operations, with `ZORVANE_PREVIOUS_BINARY` set.
It upgrades 21 nodes from `4c553fa` to `a4fc33cd`, one at a time after `node check-stop`, and then raises the version to 3. The nodes use TLS and the default drain delay and flush interval, behind deploy/haproxy.cfg.
The load is 30,000 events/s from 200 tenants, and 10 dashboards. The nodes, HAProxy and the driver share 3 CPUs of a busy machine, with their disks in memory and no injected latency in the object stores.

| run | upgrade, s | ingest p99 before, ms | during it | in its worst 10 s | slowest request | panel p99 | freshness, maximum, s |
|---|---|---|---|---|---|---|---|
| 1 | 57 | 56 | 100 | 158 | 297 | 374 | 2.6 |
| 2 | 54 | 68 | 47 | 70 | 122 | 186 | 2.3 |
| 3 | 56 | 50 | 76 | 101 | 152 | 304 | 2.6 |

Each run stored its 2.96 million events exactly once, and no attempt failed. The last two columns cover all 100 s of the load. The slowest request of the first run followed the raise of the version.
This is a twentieth of the load above, and the upgrade from 0.2.0 has not run on separate machines.

## The drain

| option | |
|---|---|
| Close the listener at SIGTERM, as before | HAProxy's connection retries hid a quick restart, so the first form of the test saw no failure. Once the gateway stayed down until HAProxy noticed, gRPC calls through its TCP mode failed |
| Fail the health check and send GOAWAY at once | Clients reconnect to the same gateway until the balancer notices, and a proxy must fail or repeat the streams that GOAWAY refuses. Reasoned, not built |
| Fail the check, wait, end connections by replies, then close the idle ones | Chosen. No failure in 18,000 requests without retries |

The default wait of 7 s covers HAProxy's default of three checks 2 s apart, and lets an idle gateway exit within the 10 s that container runtimes commonly allow.

A refused request with `Expect` got a reset because nothing read its body: a read before the reply would have sent `100 Continue`. It is now read after the reply.
