# Excluding a dead member

## Problem

A member that starts cannot tell that its disk is old, so the rejoin checks of the [queue](queue-rejoin.md) and the [metastore](metastore-rejoin.md) needed both
other members. With one of three dead, any restart of another was an outage until the dead one was replaced, even days later. The
[proof that this cannot be fixed](bugs/metastore-restart-beside-dead-member.md) covers only a restart before the survivors have done anything about the death.

If the survivors agree that the third no longer counts, every later commit is on both, and either can restore the other. A small model with atomic steps had found that
safe. It had no delayed messages, and it kept a commit index that real members lose at a restart.

## The queue

The first rule was the model's: ignore a member from the append of `exclude`, count it again from the commit of `include`, and trust one peer if the exclusion is
committed. All three need the commit index, which a replica forgets at a start and does not get with a copied log. A replica that did not know whether an old `include` was
committed would have to ignore that member, and with two such entries both others.

So the state is a function of the log alone: none, *suspended*, *excluded*, one step at a time, each proposed only after the previous one is committed. An entry then proves the commit
of its predecessor, as in joint consensus. Raft's own configuration never changes. A filter drops the member's votes and acknowledgements, and its requests for votes.

`TestSimulationWithExclusion` adds to the usual faults (delays, duplicates that outlive their sender, empty, old and corrupt disks). It excludes after 2 to 21 ticks, and
splits the network or damages a disk within a few steps of each change. It also requires at every step that an intact replica with an exclusion has every acknowledged record.

| rule | failing seeds |
|---|---|
| As built | 0 of 8,000 |
| The filter follows the applied state, as etcd's membership does | 11 of 200 |
| No suspension before the exclusion | 20 of 200 |
| No suspension before the member counts again | 31 of 200 |
| A step does not wait for the previous one's commit | 44 of 200 |
| The member's acknowledgements count | 16 of 200 |
| The member still gets votes | 13 of 200 |
| Any one report is enough; a suspension is enough | Both lose records that clients see, in `TestSimulationFailsWithWeakerExclusion` |
| A replica trusts its own log's exclusion, even if the other log is newer | **0** of 200. A scripted test fails |
| A trim forgets the exclusion | **0** of 200. Two scripted tests fail |
| A step does not wait for an entry of the leader's term | **0** of 200, and no test fails. The argument in `exclusion.go` uses it |

The first 4,000 seeds lost nothing, but three never drained. A suspension had been appended and could not commit, and it kept the suspended member from helping:

- The third member was still catching up after a grant, so it did not vote. It now returns to the rejoin check after 3 s without a leader.
- The third member's disk was full. A leader now suspends only beside a member that has space and every committed entry.

A leader that alone cannot reach a member must not exclude it: one broken link and the leader's death would then stop the partition. Each Raft message therefore says whether its sender
reaches the third member.

### Partitions on two nodes

With two of four nodes dead, half of the claims partitions had no quorum and no three nodes to move to, so no event became visible. A replacement now has a dead node as its third
member, excluded in the base of its log. Both others hold every claim, so one of them may still lose its disk. In `TestTwoOfFourQueueNodesDie` all tenants had committed 10 s after the deaths.

## The metastore

| option | verdict |
|---|---|
| The queue's filter, through etcd's `CutPeer` | Not built. It can be called only after etcd has started, and a snapshot resets it |
| Evict down to two voters, and change nothing else | Loses entries: see the table below |
| Seed an empty member's list of removed IDs, and let it replay the log | Not built. Some earlier membership less those IDs can be the member alone, which then elects itself |
| Let a member without a leader stop itself after a timeout | Not built. A suspended machine's clock stops too |
| **Evict, confirm the pair, and copy the database before the start** | Chosen |

The danger that the model did not have is an evicted member that still runs, behind a network partition or paused. It has a majority of its old membership with any disk that does not know of the
eviction, and an empty etcd votes for anyone. So such a disk gets the other's database before etcd starts. The same holds for five members of which two were evicted, so the copy now applies whenever an evicted member may run.

The older simulation has atomic steps. `TestPairSimulation` runs the real Raft library as etcd does: messages are lost, delayed and duplicated, a leader sends before it stores, the commit index is
not synced, and membership changes are applied late. Reports, barriers and confirmations are separate steps, and a leader evicts live members too.

| rule | seeds that lose an entry |
|---|---|
| As built | 0 of 3,000 |
| Any two voters are trusted | 149 of 10,000 |
| The third member starts as soon as it is added | 16 of 3,000 |
| No copy before the start | 3 of 600 |
| A confirmation outlives its pair | 9 of 3,000 |

It also found:

- An empty member that was evicted before it had received anything never stopped, and an unconfirmed pair waited for it.
- **An older bug** (seed 4153). A comparison moved a member above the last *applied* term of a running peer. That peer had since led a term without a commit, and its delayed heartbeat made the
  rolled-back member panic. Reports now have the term of the last vote.
- In 2% of the seeds the evicted member has the newest log while the pair is unconfirmed. Its last entries may be the only copy of a commit, so the pair waits for an operator. That needs the member to
  answer within milliseconds of its eviction, after 20 s of silence, and a crash just then. The simulation evicts members that never were silent.

A pair has no third hash to overrule a flipped bit. A serving member has been verified and checks every read, so it now overrules a starting one.

## Time

`TestSurvivorsRestartBesideDeadMember` restarts a queue node and a metastore member together under load, 30 s after the loss of the third of each. One run, on four busy cores:

| disk | both serve again, third killed | third cut off |
|---|---|---|
| Intact, empty, and rolled back to before the loss | 0.7 to 3.2 s | 2.8 to 4.7 s |

A cut-off member costs each round of reports its timeout of 1 s.

## What it costs

- A member that was only paused or cut off, and returns after a *second* one has died, used to restore the quorum. Once excluded, it cannot: the dead member's log would still say that it has every commit.
  That is why the delay is 15 s and not the 0.8 s after which a leader is replaced.
- A metastore member of three that is away for over 20 s returns with an empty database. Until it has caught up, an empty disk of another member halts the store, as two lost disks do.
- With two lost disks, which is beyond the promise, a rolled-back exclusion can hide a loss that waiting for the third member would have prevented.
