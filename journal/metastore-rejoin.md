# Rejoining the metastore after a lost or old disk

## Problem

Raft assumes that synced data stays. In tests before the build, members A and B acknowledged 100 puts while C was down. With A down
too, B came back with an empty disk or an old copy, voted for C, and all 100 were lost without an error. With the leader up, B panicked
instead (`tocommit(159) is out of range`), because a leader never lowers what it believes a follower has. An old copy looks valid, so
every start has to be treated as one.

## Options

| option | result |
|---|---|
| Refuse only an empty directory | Misses the old copy |
| Discard the disk at every start | Safe, but each restart copies the database (18 s at 3 million keys) and runs with one copy fewer |
| The others commit a write first; a member that lacks acknowledged entries is removed, added as a learner and promoted | The first plan. The removal and addition took 0.1-3.8 s on a small database. It needs the leader's match index, which embedded etcd exposes only through a process-wide debug variable, and a crash can leave two voters |
| The others commit a write and then **change leader** | Chosen |

A new leader starts with no belief about any follower, so an empty or old member catches up under its own ID like any slow one. There is
one path for all disks, and the membership never changes. The cost is a handover at every restart: with 20 writers, the slowest commit
around a follower's restart was 47-177 ms in five runs. A commit that the handover drops waits 1 s for its retry.

A deposed leader could still send its old commit index. So the member writes the new term into its log before it starts. An empty disk first had
no log, and the panic from such a message was accepted, since the member would pass the gate again. It did occur, once, in a test under
the race detector. An empty member now gets a log without entries that has the term and its IDs.

Without a leader, all voters compare logs. One rule covers a whole-cluster restart and a lone survivor: the waiting member with the newest log
starts while fewer than a majority run. That majority contains the newest log and needs every one of its votes. Starting everyone after the
comparison is wrong, since the two old logs can then outvote the new one.

In one run of the fault suite, an empty member applied nothing for three minutes after a network partition, while the others had a leader. etcd sends on a
stream that the receiver has opened. A member with an empty log knows no peers and opens none, so the others go on writing to the streams of its
predecessor if nothing has closed them, as when a machine is destroyed. The first answer was a watchdog that passed the gate again, which changes the
leader. `TestEmptyMemberReplacesTheStreamsOfItsPredecessor` shows that this fails, because every peer has such a stream. An empty member now opens
streams through a second transport, and closes each once etcd knows that peer.

## A snapshot in an idle cluster

Under the race detector, with eight copies of a test on eight cores, an empty member did not serve for 60 s in 3 of 8 runs. Some logs had a failed transfer of a
snapshot, which was not the cause: the member had received and applied one. etcd raises its committed index for a snapshot, but its applied index only for an
entry, and it rejects its own proposals with "too many requests" while the two differ by more than 5,000. If the snapshot already contained the member's first
write and nobody else wrote, no entry followed, and etcd repeated that write in a busy loop. A serving member that received a snapshot rejected writes in the same way.

A member whose applied index is behind a snapshot now passes a proposal directly to Raft, which has no such check, every 500 ms until an entry follows. The
proposal lists alarms, as the barrier's does. The gate is unchanged, and the member still serves only after its own write. The test then passed 32 of 32 runs under that load.

| alternative (not built) | why not |
|---|---|
| An empty entry | The leader renews every lease when it applies one |
| A request that another member write | Needs a new procedure, which members of the previous release lack |
| A periodic write by the leader | An idle cluster would sync its logs for ever |

`TestEmptyMemberServesAfterASnapshotThatContainsItsFirstWrite` forces that order, and failed 8 of 8 runs without the proposal. An earlier version delayed the snapshot by
rejecting its transfers. That exposed a data race inside etcd, between `Read` and `Close` of the aborted request's body, so the test sends a heartbeat to the disconnected member instead.

## Evidence

`decide` does no I/O. A seeded simulation runs it against a model of Raft, with crashes, emptied and rolled-back disks, lost messages, and
reports, decisions and starts as separate steps. It checks that no leader lacks a committed entry, and that all members run again once faults stop.

| gate | seeds that violate safety |
|---|---|
| As built, three and five members (`-rejoin-seeds 20000`) | 0 of 40,000 |
| None | 93 of 100 |
| Everyone starts once everyone has answered | 80 of 100 |
| A write by the others, but no new term | 4 of 100 |

The model has no membership changes and no cluster creation, and its barrier is one step. Tests with three real members cover an intact, empty,
rolled-back and truncated disk and a flipped bit in the log or in a value, each with a leader and with the only other current member down.

A throwaway driver ran real processes under commits through 30 faults: a frozen leader, SIGKILL of a leader or a follower, a leader that returned
empty or rolled back, and SIGKILL of all with one rolled back. The store ended with exactly as many packs as were acknowledged: 70,173 and 65,462 in two runs.

## Corruption

The log has checksums, and the gate reads all of it. bbolt has none for data, and a flipped bit in a value would be served. So a member refuses clients
until another confirms the hash of its keys, and discards its disk if two others agree on a different one. etcd's own start-up check skips the comparison
when a peer has compacted further, and does not say which side is wrong. Other damage shows only as a panic. The runtime copies a panic to `crash.log`, and the
next start discards the disk if the others have a leader. Counting failed starts was rejected, because SIGKILL would count too.

With six copies of the package's tests on eight cores, the test with a flipped value hung in 5 of 54 runs: the two intact members disagreed. After a commit,
etcd's read transactions keep a cached copy of the write buffer until the next write. A range then returns those keys twice, and the hash counted both.
It showed only when the third member was corrupt and the store idle. An empty write would invalidate the copy, but panics if a snapshot has just closed
the database. So the hash reads by ranges of revisions and skips repeated keys.

## Start time

From process start until all three members serve, on a loaded machine:

| version | new cluster | restart of all |
|---|---|---|
| Raft's own timers | 2.5 s (one run) | 2.8 s (one run) |
| The newest member campaigns as soon as a majority listens | 0.17-2.2 s (nine runs) | 0.17-0.33 s (six runs, with the next row) |
| Founding members start one after another | 0.14-0.18 s (eight runs) | |

The remaining whole seconds were first blamed on a campaign that came too early, and fixing that changed nothing. The cause was that a new etcd asks each peer
for its membership, and waits 1 s for a peer that has opened its port but is asking too.

A member that catches up by snapshot serves after 7-11 s, against 1.2-3.5 s from the log. Its logs show etcd's first write timing out after 7 s, presumably because
the write is inside the snapshot and so is never seen to be applied. It votes and replicates meanwhile, so this was left alone.

## The resulting behaviour

| situation | what happens |
|---|---|
| The others have a leader | They commit a write and change leader without this member, which then starts. Writes in flight are retried after 1 s |
| The others have no leader | Once **all** members are reachable, those with the newest logs start, and the rest join them |
| The disk is empty, rolled back or corrupt | The same, and the member copies the data from the leader. Corrupt data is moved to `etcd.discarded`. A member that receives a whole snapshot answers about 7 s later |
| A machine is replaced | Start an empty member with the same name. Its peer address may differ if the others have a leader |
| A voter of four or more is dead | It is [evicted](../docs/formats/metadata.md#restarts-and-corrupt-disks), and "all members" above no longer includes it. It returns by itself |
| One of three is down and another restarts | No quorum until the first is back or replaced, unless it has been [evicted](member-exclusion.md) |
| A majority of the disks is empty or corrupt | The members wait for a [restore](../docs/recovery.md#restore-the-metastore) |
| The member with the newest log crashes at every start, and the others wait for it | Empty its data directory |

No acknowledged write is lost while fewer than half of the voters have lost data and not caught up. That counts the
fewest voters that the cluster has had, so it is one member after any eviction. A rolled-back disk
counts toward that limit. Beyond it, the cluster [halts](../docs/formats/metadata.md#rollback). etcd's database has no checksums: a flipped bit in a value is found by
comparing hashes, at each start and after each history compaction.
