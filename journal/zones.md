# Zones and self-healing

## Problem

Placement ignored zones, so the loss of one took the quorum of some claim shard, and that stops every commit. A dead queue node plus a
restart did the same, because a restarted replica waits for both others. A drain could not help: it took a deduplication window.

## Replace partitions, never members

Changing a Raft group's members would have needed a new rejoin gate. Creating and draining partitions existed, so a dead member or a missing zone
became two more reasons to drain. The delay is 20 s after the lease ends. With the lease, an election and the drain, the cluster permits another
restart 33-37 s after a cut (three runs of `TestZoneIsCutOff`). The metastore has [its own entry](voter-eviction.md).

Earlier, nothing drained while any partition was being created, so one that could never start blocked all. Now each pending partition delays one drain, and
one with a dead member is deleted. That is unsafe after a restore, which can undo an activation, so partitions older than a restore are kept.

## Moving claims

A sealed claims partition needed its quorum for another hour.

| option | verdict |
|---|---|
| Let one replica serve a sealed partition, with the seal recorded in the metastore | Heals, but a drain still takes an hour, and the claims stay on two disks. Not built |
| Copy first, then seal and switch | Keeps the expiry times, but commits stop while each deduplicator indexes the whole copy. Not built |
| Switch first, then append the old claims behind the new ones | Chosen. Deduplicators log only claims without a winner, so the order between the two does not matter. Cost: moved claims last up to one more window |

The copy's speed was not measured with an hour of claims. `TestEveryAnswerForARequestNamesOneWinner` runs it with two competing copiers and lost replies.

## Object copies

Clients learn a store's zone from a reply header, so `--zone` is the only setting. An upload prefers different zones, but a hedge may end with both copies
in one, and the inventory then adds a third. Deleting the surplus copy was rejected: a deposed controller's late delete could leave one.

## What the scenarios showed

| observation | cause | change and its effect |
|---|---|---|
| On one machine, ingest p99 was 3,035 ms during a cut | The cut-off gateway still reached one member of each partition, so it waited for an election | It refuses without a majority: 95 ms |
| On 18 machines, ingest p99 was 5,748 ms, with 38,381 throttles, for the whole cut | Not the cluster: the client sent the lost gateway's third to the next in its list | A random healthy gateway: 81 ms, no throttle. That run was longer, and also had the gRPC transport |
| With the controller in the lost zone, nothing healed | Its successor needed a listing of the change log from all stores but one | All stores outside one zone suffice. Log objects wait for a second zone, and the zones are kept in the metastore. The tests now put the controller in the lost zone; they had passed by chance |

The worst 10 s of the cut have an ingest p99 of 687 ms, and the zone's return slows panels to 3.4 s. Neither was profiled. The likely causes are the client's 200 ms to
notice a silent gateway, and the returning worker's cold cache.

## A zone fails just after another has returned

New events twice stayed invisible for minutes. The saved view of the second run had claims partitions on `queue-5, queue-2, queue-0`, two of them in the frozen zone.
Healing had put them there while another zone was down, as it must with two zones. That zone resumed, `status` exited with 0 because `zone_unsafe` was a warning, and the
next zone froze within the 5 s that placement waits for more nodes. The first run left no logs. Its zone froze 9 s after the return, and the move back took 9 s in the second.
The other guess, an empty member that did not vote yet, was wrong: such a node is unready. The fault tests had missed it because they wait for the warnings too.

| change | effect |
|---|---|
| With three zones, `zone_unsafe` is an error | `status` fails for the whole window. The same gap existed for evicted metastore voters, and for objects in one zone |
| A node without a zone, or a failed listing of the voters, no longer skips the check | Both hid an unsafe zone |
| A deduplicator is ready only with its shards loaded | `status` and `check-stop` counted an empty one as a replica |
| No wait once the last known queue node is back | The move starts 0.1 s after the return instead of 5.8 s, and ends after 2.6 and 4.5 s (two returns) instead of 9 s |

`status` now succeeds 5-12 s after a return (six returns). In the two that were polled, the metastore's voters took 5 and 7.6 s, and the check of the object stores up to 12 s.
A sole object store stays a warning, because it stands in for S3 in `zorvane dev --zones 3`.

## A claims partition without quorum

Claims are sharded by request ID, so each shard holds all tenants, and one without a quorum stopped every commit until a second member returned.

| option | verdict |
|---|---|
| Shard by tenant, and let writers commit past the records of a blocked shard | Those need a replay at the full ingest rate, expiry and `lag_seconds` must count them, and existing clusters must claim in two shards for a window. Six queue nodes form two triples, so half of the tenants would still wait. Not built |
| Shard by tenant, and give each shard its own data partitions | At least 24 shared partitions, and a tenant with event IDs loads one shard. The same half waits. Not built |
| Start an empty partition | Stores retries twice |
| Copy a deduplicator's index | Nothing says which deduplicator answered last, and it may be in the lost zone. Not built |
| Record the claim positions in each commit | Saves a transaction, but the replay of quarantined records claims without a commit. Not built |
| **Confirm each answer's log position in a transaction of its own, and copy that prefix from one member** | Chosen. Writers are unchanged |

The chained checksum of the confirmed position is what makes one member enough: its disk may be old, and it need not know which entries were committed.

Two of six queue nodes were frozen at once under load, on one machine, mostly with a crash of a deduplicator, writer or catalog on top. Before, the one run still waited after 70 s.
After, the claims partitions were replaced in 9.8-19.3 s, in 25 of 25 rounds, and 27 million events were stored once. Of that time, 7 s is detection. The cost is one metastore
transaction per writer cycle: 0.85 ms, and 1.2 ms of CPU with the client, for 8 shards on one member (`BenchmarkConfirmClaims`). Neither it nor the copy was measured at scale, and a shard waits
for its whole copy. If the remaining member lacks the confirmed position, the shard waits for another, as before.

| mutation | `TestEveryAnswerForARequestNamesOneWinner` |
|---|---|
| No fence; no confirmed ends | Each fails at seed 0 |
| The copy is not confirmed in its target | Fails at seed 6 |
| A confirmation ignores the fence | Fails at seed 17 |
| Deduplicators read an abandoned partition | Hangs |
| An answer may span a reload | **Passes**, so it has a scripted test |

## Lost disks after an eviction

Five members that were once three tolerate one rolled-back disk, not two, and that is inherent. A, B and C were the voters, and D and E rejoined. If A and B are rolled back to that time while
C lags and the others are unreachable, the three disks equal those of a cold start during the zone's loss, which has to succeed.

## On 18 machines

These runs predate the changes to the metastore's rejoin and to the replacement of claims partitions, and their empty machines were wiped disks. The load was:

    zorvane bench --url GATEWAYS --failover --rate 600000 --duration 680s --freshness-probes 5 --no-compact --report-interval 10s --json

The [recommended nodes](../docs/deployment.md#4-start-the-nodes-with-systemd), with six queue nodes, six object stores and five metastore members, ran on 18 VMs of 2 cores, with TLS between them, object-store profile `s3`, and a tunnelled network without added delay. Each
gateway had one core. The load is half of the 1.2 million events/s that a closed loop held for 3 minutes. The lost zone had two metastore
members, and the driver could not reach it. Each column is one run, in which every event was stored once and no request was throttled.

| | Cut off for 10 minutes. After 1 minute, a queue node and a metastore member elsewhere are killed and restarted | Powered off, and started with empty disks 90 s later |
|---|---|---|
| Ingest p99 | 81 ms | 88 ms |
| The same in the worst 10 s | 687 ms | 314 ms |
| Freshness p99, maximum | 5.5 s, 10.5 s | 5.5 s, 8.1 s |
| Failed panels | 0 of 10,880 | 0 of 3,360 |
| Panel p99 | 203 ms | 240 ms |
| The same in the worst 10 s, at the zone's return | 3.4 s | 1.0 s |

## The current figures

These runs are of `33de61e`, on far smaller machines: **each zone was one two-core VM with all of its 11 or 12 processes**, and a fourth ran the clients. The nodes were the recommended ones, with TLS between them,
a plain HTTP API without a load balancer, the `s3` profile, `--compress-packs`, and the compactors at nice 12 as in `zorvane dev`. The network was tunnelled. Zone a was the one lost, and had two metastore members.

    zorvane bench --url GATEWAYS --scenario capacity --peak-duration 120s    # 208,438 events/s
    zorvane bench --url GATEWAYS --failover --rate 104000 --dashboards 27 --freshness-probes 3 --resend-fraction 0.01 --query-timeout 60s --no-compact --report-interval 2s --json

The replacement and the upgrade were consecutive parts of one load of 300 s, whose 31,290,750 events were each stored once. The cut ran on other VMs of that size, whose capacity was not measured again.
**Its bench report is missing**: the final check had not finished 70 s after the load, when the machines' time ran out. That column is from the [audit's client](promise-audit.md#seventh-round), which sent 4 requests a second beside the load
with a timeout of 1 s. It leaves out the attempts at the unreachable gateway.

| | Destroyed, and a new VM started 62 s later | 35 processes upgraded in 197 s, and the version raised | Cut off for 600 s. A queue node and a metastore member of zone b were killed after 67 s |
|---|---|---|---|
| Ingest p99 | **3,228 ms**; 125 ms until the new VM started | **649 ms**; 420 ms without the first 20 s | **678 ms**; 362 ms until the zone's return |
| The same in the worst 10 s | 3,782 ms | 3,164 ms | Over 1 s, at the return |
| Throttled attempts | 521 | 72 | 741 of the whole load until the return, all at one gateway |
| Freshness, maximum | 14.2 s | 5.2 s | 11.7 s, polled every 2 s |
| Failed queries, after failover | 0 of 1,776 | 0 of 4,408 | 0 of 470 |
| Panel p99, and in the worst 10 s | 927 ms, 1,324 ms | 731 ms, 1,747 ms | Unknown |
| `status` succeeded | 20 s after the start | After the last restart | 19 s after the return |

So the gates on exactly-once and freshness held as far as they were checked, and the gate on ingest latency did not. The slow periods are those in which a VM had little or no idle CPU:

- At half of capacity, the VMs were already about 60% busy. During the cut, zone b's was 51-87% busy, and ran nearly all compaction.
- The new VM was 99% busy for 30 s, half of it in the kernel, while 12 processes started, two metastore members caught up and 20 partitions moved back. Its gateway accepted requests throughout, and had most of the slow ones.
- Steal time was 0-4% on a lightly used VM and 11-16% on a saturated one. So work at a low priority, such as compaction, can still slow the rest there.

None of this was profiled, and nothing was changed for it. Whether this code meets the gate on 18 machines is unknown. Two options are untried: to move partitions back a few at a time, and to keep clients off a gateway until its machine has settled.
An attempt to measure the compactor's nice value by itself, in network namespaces on one machine, gave nothing, because other work saturated those cores.

## A gateway is cut off during a probe

In a rehearsal of the cut, a third of all requests waited up to 10 s, and then overloaded the next gateway, which throttled 701. A reply that arrives after the start of a client's check keeps that check from marking the gateway.
If the check's probe is then lost, no other check starts until it times out. That was inferred from the counts, and `TestCallsLeaveAGatewayThatIsCutOffDuringAProbe` reproduced it: 11 s. A reply now ends the running check, and the same call fails over within 1 s.

## Summary of the runs

[One run each](zones.md#the-current-figures), before the fixes of 0.2.0 and later ones, at 104,000 events/s, half of capacity, with all roles of a zone on one two-core VM. **All three miss the ingest p99 of 300 ms,**
most when starting nodes saturate their VM. An [earlier build](zones.md#on-18-machines) met it on 18 VMs. No check found a lost or duplicated event.

| | ingest p99 | in the worst 10 s | freshness, maximum | failed queries |
|---|---|---|---|---|
| A zone destroyed and replaced by empty machines | 3.2 s | 3.8 s | 14 s | 0 of 1,776 |
| A rolling upgrade | 0.65 s | 3.2 s | 5 s | 0 of 4,408 |
| A zone cut off for 10 minutes, and two restarts; only one small tenant was measured and checked | 0.68 s | over 1 s | 12 s | 0 of 470 |
