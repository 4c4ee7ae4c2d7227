# Evicting dead metastore voters

## Problem

Five members as 2+2+1 survive a zone, but then have no margin: three of five run, so a restart stops the store, and the restarted
member cannot pass the [rejoin gate](metastore-rejoin.md) until the zone is back.

| option | verdict |
|---|---|
| Nine fixed members | Three times the copies of every commit. Not built |
| Trust a disk after a clean shutdown | Covers no crash, and a restored snapshot looks clean. Not built |
| The leader removes dead voters, down to three | Chosen. They return as learners with a new ID and an empty disk, so no old vote or acknowledgement counts |

A key marks the member before its removal. That tells an eviction from `remove-member`, after which the process must stay out.

## What the simulation found

The gate's model got membership changes that take effect when a member knows them to be committed, member IDs, lasting network partitions,
and evictions of any voter, dead or not. Each row was found with the rows above it fixed.

| found | frequency | change |
|---|---|---|
| Deadlock: a disk from before an eviction is chosen to start, or the newest log is that of a member that knows of its own removal | 6 of 8,000 seeds | Such a disk counts as empty, and the majority is that of the newest log that can campaign |
| **Lost write**, with three members and no eviction, so also in `cda77a7`: a disk changes from empty to old within another member's round of reports, and both take themselves for the next | 1 of 15,000 | A member announces its start, and then decides again |
| **Lost write**: two of five disks lose data and two lag, and these four are all voters of an earlier membership | 1 of 15,000 | None. The bound on lost disks now counts the fewest voters that the cluster has had. The alternative is to wait for evicted members too, which gives up a cold start during a zone's loss |
| Deadlock: the running members lack the last eviction and need a larger majority | 1 of 15,000 | One more starts |
| **Lost write**: a bare majority of four contains two members that lack a promotion, and they are a majority of three | 1 of about 22,000 | The start order avoids such a pair |
| Deadlock: a learner has the newest log and refuses every vote | 1 of about 42,000 | It is not counted |

The first fix for the fifth row made those members discard their disks. Seed 27 then had one copy left and needed a restore.
The final gate passes 60,000 seeds each of three, four and five members, with 23,092 evictions.

## What the model lacked

- etcd's database lags its log, so the membership of a stopped member is read from both.
- A member that was evicted while cut off learned of it 70 s after the network returned, when TCP gave up on etcd's old connections. It now
  asks the others for reports while it has no leader, and notices in about 1 s.
- Two learners that promote themselves at once lose one proposal, and etcd waited 7 s for it.
- On an empty disk, etcd takes its ID from any peer, and a lagging peer has the old one. That happened once on separate machines. The gate now writes the ID into an empty log.
- A member has no lease until it has caught up and verified its keys. Under CPU starvation, live members were evicted while they started, and in one run
  the next two stops took the quorum. The leader now asks a member for a report before it evicts it.
- Left alone: etcd counts a new learner as an unreachable voter. With three voters of which one is dead, an evicted member returns only after that one does, or is [evicted too](member-exclusion.md).

## What it costs

`cda77a7` promised that any minority of the members may lose its disks. That still holds for three members, and for five until the first eviction. After one, the
bound is [one disk](zones.md#lost-disks-after-an-eviction). In exchange, five members that have lost a zone survive a restart, which used to stop every query and commit.
