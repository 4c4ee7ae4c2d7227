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

A deposed leader could still send its old commit index. So the member writes the new term into its log before it starts. An empty disk has
no log; there such a message makes etcd panic, and the member passes the gate again.

Without a leader, all voters compare logs. One rule covers a whole-cluster restart and a lone survivor: the waiting member with the newest log
starts while fewer than a majority run. That majority contains the newest log and needs every one of its votes. Starting everyone after the
comparison is wrong, since the two old logs can then outvote the new one.

## Evidence

`decide` does no I/O. A seeded simulation runs it against a model of Raft, with crashes, emptied and rolled-back disks, lost messages, and
reports, decisions and starts as separate steps. It checks that no leader lacks a committed entry, and that all members run again once faults stop.

| gate | seeds that violate safety |
|---|---|
| As built, three and five members (`-gate-seeds 20000`) | 0 of 40,000 |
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
next start discards the disk if the others have a leader; that path has no test. Counting failed starts was rejected, because SIGKILL would count too.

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
