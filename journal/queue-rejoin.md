# Rejoining the queue after an empty or rolled-back disk

## Problem

Raft assumes that a member remembers its votes and acknowledgements. Suppose that A and B hold a record, A is down, and B returns with
an old copy of its disk. B and C elect a leader and reuse the record's offset. JetStream lost 100 of 110 acknowledged messages in
that test, and the Raft library has no protection either. Even with all members up it fails: the leader never lowers a follower's
`Match`, so it sends a commit index past the emptied follower's log, and the follower panics.

## Options

| option | verdict |
|---|---|
| A disk ID in the metadata store | Detects an empty disk but not an old copy, and makes the queue depend on metadata quorum |
| Rejoin under a new Raft ID | Needs membership changes, and still needs to know that the disk is old |
| Treat every start as suspect | Chosen. It costs availability: one dead member plus one restart has no quorum, until that member is [excluded](member-exclusion.md) |

## Mechanism

`internal/queue/replica/rejoin_check.go` has the argument. Each start draws a nonce, which every reply must echo.

- **Grant.** The leader campaigns again while it ignores the member, commits an entry, and grants. Proposals survive the election, so
  their outcome stays known.
- **Comparison,** when the others have no majority, which includes a new partition and a restart of the whole cluster. The member
  copies the newest of the three logs and moves above the highest term.

The gate also simplified recovery. Damage that recovery cannot repair is just a rollback, so it keeps the longest provably contiguous
prefix and goes on.

Three details came from working through the argument:

- With asynchronous storage the library sends vote requests before the candidate's term is durable. The comparison needs every
  forgotten vote to be for a term that someone remembers, so we hold those requests until the fsync.
- A member is marked as joined only once it has caught up. Otherwise a half-copied disk would count as one of the two that a
  partition needs in order to restart without an operator.
- An empty partition and one that lost all its disks look the same. The topology's `Initialized` flag tells them apart.

## Evidence

The simulation passed its first 2,500 seeds without a fix, which could have meant a weak checker. So we broke the code on purpose, and
ran 200 seeds of each:

| mutation | failing seeds | how |
|---|---|---|
| No gate | 198 | 190 panics in the library, 8 lost or reused offsets |
| Compare logs without copying | 96 | 85 lost or reused offsets, 10 panics, 1 stall |
| Grant without a new term | 200 | Panics in the library |
| Acknowledge before fsync | 12 | Reused offsets |
| Status from the leader's own state | 8 | Stale end offsets |
| Trim ignores fragments | 200 | Panics |
| No term increase after a comparison | **0** | |
| No nonce check | **0** | |
| Recovery ignores the previous entry's term | **0** | |

Random faults do not reach the last three. Each now has a scripted test, which fails under its mutation. A model checker would cover
such interleavings better.

## Known limits

- Two members that are rolled back at once are not detected.
- If one disk is lost before the third member of a new partition has joined, the partition halts as if two were. The controller now [waits for that member](bugs/partition-used-before-third-member-joins.md).
- If the newest log has a damaged payload that no other member holds, a comparison waits for it forever. Emptying that node's disk
  resolves it, and is safe if the other two are intact, since such an entry was never acknowledged.

## A corrupt entry that no other member has

Seed 4513 of the simulation, beyond the 2,500 that had been run, never drained. All three members restarted, and the newest log had a flipped bit in an entry that had not been
replicated. The others tried to copy it forever, and its owner asked them for a repair forever. Reporting only the intact prefix would be wrong where another member can repair the entry and
a third has lost the ones after it. So a gated member truncates its log only when both others have joined disks and older logs, which is the same as a rollback of the disk that is already
damaged. Damage that appears after the member has passed the gate is not covered. Emptying that member's disk ends such a wait.

### The drop could lose acknowledged records

A and B acknowledge entries 5 to 7 while C is down. B is rolled back, a bit flips in A's entry 5, and all three restart. A sees exactly what it saw in
seed 4513, and it dropped 6 and 7, which were acknowledged and intact. A scripted test reproduced that. Two disks are damaged, which is outside the promise,
but the loss was automatic, and it destroyed the only copy.

| option | why not, or why |
|---|---|
| Store the commit index, and drop only above it | A reply is sent before that index is synced, so it narrows the case and does not close it |
| Replace the corrupt entry with a no-op, and keep the rest | A delayed message can still bring the original to another member, and two entries would then share an ID. Later trims and fragments would need rewriting too |
| Append the intact records again through the next leader | It needs a durable holding area and forwarding, and must finish within the deduplication window |
| **Drop only if no intact entry follows, and otherwise halt** | It loses nothing by itself. B's newer disk repairs A, and `--accept-data-loss` drops as before |

The price is that one flipped bit in an unreplicated entry, with a restart of all three, can need an operator. The simulation plays that operator, for this cause alone, and
still requires every acknowledged record. Damage to a record's header ends the segment there, so with a second damaged disk it still acts as two rollbacks.

## A replica that missed its partition's deletion

Members that share no other partition stop their heartbeats at the deletion, and Raft sends nothing to a silent peer, so no message drew the tombstone's answer.
Answering every heartbeat would make two such nodes answer each other for ever. A leaderless replica now sends a probe every 2 s. It is a new kind of message, which older nodes answer or ignore in the same way.
With both changes, seeds 1 to 4,000 of the simulation passed on `cec1267`.
