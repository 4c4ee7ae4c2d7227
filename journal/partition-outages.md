# A data partition without a quorum

## Problem

Other partitions went on committing, but two things waited for every partition. The [lag](ingest-lag.md) of every tenant grew, and `wait_for_ingest` got 503, so an alert on any tenant
would have been suspended. And no claim expired, so tenants would have reached their shares, and at last the claims WAL would have refused all data.

## Lag

The question is which tenants have an acknowledged record in the partition. An acknowledgement involves two members and one gateway.

| option | verdict |
|---|---|
| Exempt the tenants whose route lacks the partition | Any tenant may use any overflow partition, and routes differ between views. With six shared partitions, half of the tenants have it anyway |
| Ask the survivor of an [exclusion](member-exclusion.md), which has every record | Exact, but only for a second death 15 to 25 s after the first. Later the partition has been replaced |
| Register a tenant on all members before its first append, and ask the survivor | The first plan, and wrong. A survivor that was cut off does not know that the two others have excluded it and gone on. It would also make a tenant's first append wait for a dead follower |
| Trust the survivor once the two others have no lease | They and a gateway can be cut off together, and still acknowledge |
| **Ask every gateway** | Chosen |

A gateway keeps the last offset of each tenant in each partition, at the cost of a hash, a mutex and a map write for each append. When a partition has been silent for 500 ms, a catalog adds those to the last backlog that
it has read. Every gateway that ran then must answer, from the same process. Once a gateway sees the partition drain, it acknowledges no more records of it, so the union is final. It is stored in the metastore, and from then on gateways and
catalogs may restart.

A record that no gateway has acknowledged can still have won the claim of one that was. The claimed position bounds those, and they count for every tenant. A writer normally commits what it has claimed without the partition.

Under a load average of 120, the fault test twice found every tenant delayed, and had not logged why. Two causes were possible, and both are removed. A partition that lost its quorum just after its activation
had never answered, so there was nothing to add to: a catalog now takes it for empty at the last view in which it was not active. And the gateways and the metastore had only 1 s to answer: they now race the partition.

What remains:

- A gateway that is lost together with the two members takes the knowledge with it. No design can do without it, unless an acknowledgement waits for a fourth node.
- A gateway without a lease may be cut off and accept events, so it counts until it is removed.
- A gateway without a record, which acknowledges an event before it has registered, is not asked. One whose record says that it has stopped [counts](bugs/stopped-gateway-hides-records.md).

## Expiry

The partition can hold a copy of a request that is stored, and whose claim would expire. That is the usual case and not a rare one: the appends that were in flight at the deaths were repeated elsewhere.
A retry with a key is [looked up](stored-request-ids.md) when it is old. But the hedge of a request without a key or a time had a random ID, which no file had.

| option | verdict |
|---|---|
| Expire regardless once a claims WAL is half full | Stores those hedges twice |
| Append the claims from before the outage again at each trim | Not built. A loser that was logged just after a trim point would precede the winner's copy, so the whole range must move at once. Claims would live up to two windows, beside a third that no share counts |
| Store the ID only in a hedge | The copy in the lost partition can be the hedge, and the stored one the first attempt |
| **Store the ID of every request** | Chosen. It adds about 9 bytes to a request that has neither a key nor a fractional time, and nothing to the others |

The horizon names the skipped partitions, so their records are looked up whatever the clocks say. A partition is skipped only if its claimed position is committed. Otherwise its winner's claim could expire between
that record's second claim and its commit, and a retry would find neither a claim nor a file.

A tick first waited 3 s for the partition. With a window of 1 s, claims then took over a minute to expire, so a partition that was skipped at the last tick gets 200 ms.

Skipping the partition as soon as it drained was wrong. A lookup matches an event without a time only by all of its fields, since a file does not say which field was its ID.
So a timely retry with the same ID and another field changed was stored twice, for 16 of 24 tenants. Matching by the ID's value alone could drop an event that was sent without an ID field, which
would be a loss. So for a while claims waited for the partition until a claims WAL was half full, and the duplicate remained possible past that. Rows now [show how their key was made](key-columns.md),
and the partition is again skipped as soon as it drains.

`TestPartitionWithoutQuorumDelaysNeitherOtherTenantsNorExpiry` has both parts. With the IDs of such requests left out, 5 of its 40 were stored twice.

## Ingest

The same test showed that some tenant's request took 25 s in five of six runs. The partitions of a shard differ in their first member by name, so all three can share the two others. Such a tenant got 503 until
they drained. Gateways now leave out a partition of which two members have no lease.

## What still waits

No claim expires if the writer dies with the partition, between the claims of its records and their commit. Skipping it then needs two more things, which were not built. A pack of the old owner must be fenced before the trim.
And a record that finds its own old claim must log a new one, since a deduplicator sees a trim up to 5 s late. Recording the range as a loss does not do that: a retry can still win the original ID once that has expired.

There is a third obstacle, which would lose data. Two deduplicators can log the claims of two copies in a race, and the loser is then dropped for the winner in the partition. If a trim falls between the two
claims, the loser's is the oldest. The partition returns, its record loses to a committed position, and neither copy is stored. Today no trim can fall there before the winner is committed. This follows from the code, and was not run.

| option | obstacle |
|---|---|
| Fence the owner, trim, and look the records up | The stale own claim and the logged loser. A record would have to distrust both a win and a loss, and the writer cannot tell which trim a deduplicator has seen |
| Before each trim, append again only the claims that name the uncommitted range | The best candidate. No answer changes, so nothing needs a fence. But the trim must wait while a logged loser would precede the copy, which takes a new lookup in the deduplicators. The copy must be confirmed before the trim, and must keep its order during a move of the shard |

Neither was built. With either, a deferred copy of such a record still stops the expiry until a claims WAL is half full. The simulations would have to cover the second design first, since its mistakes are duplicates, and the present bug is a 429 that ends when one member returns.

A forced compaction waits for every partition, and so does the [deletion of payloads](../docs/formats/payload.md#garbage-collection).
