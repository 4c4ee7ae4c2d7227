# Stored request IDs

A claim was the only record of a request. A retry was therefore stored twice after its claim had expired, after a rollback of the queue, after a recovery from the
bucket, and when a quarantined record was replayed late. [Earlier designs](bugs/late-retry-duplicates.md) either refused old requests or looked every request up.
The files now hold the IDs of their requests, and a request's age selects a lookup. The [format](../docs/formats/claim.md#after-a-claim-is-gone) has the rules.

## Where the IDs are

| design | verdict |
|---|---|
| A hidden column, with the ID in a request's first row | Rejected by reasoning. The ID disappears with that row, when it loses its event ID's claim or is erased. A lookup reads one chunk of every row group, since clustering reorders rows |
| Separate index objects | A second kind of entry, which compaction, retention, repair, backups and verification would all need to know |
| A section sorted by ID | One block for each lookup, but a backfill of single events reads all blocks of a day's file. A merge that splits by day cannot tell where an ID belongs |
| **A section sorted by a coarse time, then by ID** | Chosen. A backfill reads only the blocks of its own minutes, and merges route IDs by that time |

The coarse time is that of the request's first timed event, in buckets of 2^39 ns. It is the same in every attempt. The earliest event time would be too, but one late
event would then send the ID to the file of outliers. An entry keeps 80 bits of the ID. With 6 million requests of one tenant in a bucket and 10^10 lookups, the chance
of any false match is about 5 in 10^8. A request whose retry cannot be recognized has a random ID. That was not stored at first, and now is [for its hedges](partition-outages.md#expiry).

An ID goes to an output whose rows overlap its bucket. If there is none, it goes to a file without rows, which catalogs list only for lookups. That keeps the
time bounds of all other files exact. It serves a request whose events were all duplicates, and will serve one whose events are erased.

## Which requests are looked up

The first idea was to compare a request's age with the window on the writer's clock. After an outage of the writers, the whole backlog would look old, and catching up
would need lookups for every tenant. The controller now publishes the time up to which claims have in fact expired. That stands still during such an outage, because claims
expire only after commits. It also gives the revision after which no file can matter, and it makes the request of a suspended gateway old without any clock on the writer.

A request's age is that of its newest event that is not in the future. With the oldest event, ordinary requests that have one late event would all be looked up.

The header has a time, not an age, so that it can be equal in all attempts of `curl --retry`. The price is the sender's clock, which may be ahead by half of the window.

## Isolation

A pack of the shared partitions holds many tenants, and cannot skip a record. So its cycle waits 0.5 s at most, and then commits the stream's records with a deferred claim. The
lookup goes on to fill the cache, and until it ends later cycles defer that stream without waiting. An overflow partition waits 4 s, which slows only its own tenant.

The sweep of deferred records first waited for all tenants. With both catalogs paused for 21 s during a backfill of 10,000 small requests, another tenant's single deferred request was still
invisible after 65 s. Each tenant now has its own pass. Behind 3,000 requests, the single one was visible within 8 s.

The backfill itself was replayed at about 70 requests a second, since each took a read, a lookup, an upload and a swap, and swaps run one at a time. The previous release needs no catalog
to commit, and showed all 10,000 after 5 s. A tenant's deferred or withheld records of one pack now share those steps.

| 10,000 requests of one event, `--object-faults s3` | visible after the pause |
|---|---|
| One by one, pause of 21 s | 4,316 after 65 s |
| In batches, pause of 21 s, three runs | All at the first check, after 4 to 5 s |
| In batches, pause of 71 s, a fifth of the requests sent twice | Each once, after 2 s |
| The same requests again, in a pause of 24 s | No duplicate within 14 s |

A batch goes through the code of a writer's cycle, so its copies are decided by claims. Three choices were made by reasoning:

- A batch that fails is bisected, depth first. Falling back to single records would bring back the slow rate after any pause that outlasts a lookup's 50 s. Retrying it whole would let one corrupt record block the rest.
- Pointers and exclusive replays stay single, since each must see the rows of the one before. So do released records with untimed events and event keys, which claim no keys past the window.
- The batches have procedures of their own, used from cluster version 3 on. An older compactor would ignore a new member of its request, and encode only one of the records.

A lookup costs one listing for each stream and cycle. A file costs one read if its IDs are within 64 KiB of its index, and otherwise one more for each block of 2,048 IDs that may have
a request. Both are cached, in 128 MiB that tenants share fairly.

## After a loss

For one window after any recorded loss, every request is looked up, but only in the files from before the loss. New timed requests overlap none. Three races had to be closed:

- A writer could claim in the emptied log before the controller had noticed. A deduplicator now checks the confirmed position before it answers.
- A pack that was claimed before the loss could be committed after a retry's lookup. The commit now compares the revision of the losses.
- A data partition that is rolled back reuses offsets. A retry can then have the very location that its claim names, and wins although no claim is lost. So the loss of a data partition counts too.

The first version took every loss for recent while no horizon was stored. After an upgrade, a loss of weeks ago would then have had untimed event IDs compared with a tenant's whole history. A controller now stores a horizon at its start.

## Events

Storing event keys would add about 10 bytes to every span. So a late replay, and a retry after a loss, is compared with the stored rows by the fields of its keys. A lookup reads the times of a row
group first, and decodes only the rows at the times of its events. Untimed event IDs need every row since their receipt, which is slow for a large tenant and was not measured at scale.

Rows do not show everything that a key has. The first version matched more than the keys do, and lost events in two ways when a payload returned:

- A burst of equal Loki lines spanned two pushes, and 11 of 16 lines were stored. The key has the push's anchor for this reason. Such a line now counts only if all events of the anchor are stored.
- An untimed event was dropped for a different one that had reused its ID twelve windows later. A row shows neither its receipt nor whether it had a time, so an untimed event now needs a row
  whose fields are all equal. Matching by ID within one window of the receipt would also cover a retry that changes a field, but would still take a timed row for an untimed one.

The same pair also met in the claims, if the payload returned within a window of the later event. A replay past the window therefore claims no keys of untimed events.

So an untimed retry with a changed field was stored twice after a fault, as was a regrouped event whose time came from its neighbours. [Key columns](key-columns.md) removed both cases.

Ordinary old requests are not compared like this. A backfill in random order would scan all of its own earlier files in each cycle. So a regrouped retry is still recognized only within the window.

## Costs

Each figure has three runs, alternately, on 4 cores of a machine that other work shared.

| `go test ./internal/ingest/writer -bench EncodePack` | without IDs | with IDs |
|---|---|---|
| 250 events a request: bytes per event | 35.70 | 35.74 |
| 250 events a request: ns per event | 349-402 | 374-399 |
| One event a request: bytes per event | 35.70 | 44.59 |
| One event a request: ns per event | 3,005-3,747 | 3,368-3,683 |

| `zorvane bench --rate 40000 --duration 15s --tenants 100`: CPU seconds per million events | before the writers' change | after it |
|---|---|---|
| All roles, default window | 15.5-18.8 | 15.5-16.3 |
| Writers, default window | 0.83-0.96 | 0.85-0.86 |
| All roles, window of 5 s | 18.4-21.5 | 22.0-22.6 |
| Writers, window of 5 s | 0.81-0.91 | 0.93-0.96 |

With a window of 5 s the controller stores a horizon up to ten times a second, and not once a minute. That is the likely cause of the last two rows, but it was not isolated.

One tenant sent 30 s of keyed requests of 250 events, in random order over a week, so that every file overlapped every cycle. The object store had the latency of `--object-faults s3`.
Three other tenants measured the time until a single event was visible. The sender limited the rate, so this is not the peak of a backfill.

| | window of 1 h: no lookups | window of 1 s: all requests are old |
|---|---|---|
| Events/s | 46,500-46,800 | 46,800-46,900 |
| All visible after | 1.3-1.9 s | 1.3-2.1 s |
| Deferred requests | 0 | 0 |
| Other tenants' freshness, mean | 1.44-1.49 s | 1.40-1.46 s |
| Other tenants' freshness, maximum | 2.0-2.1 s | 2.0-2.2 s |

The hour after a loss was not measured at full size. It takes one listing for each stream and cycle, and its first cycles may defer many records while the caches fill.

## What is left

- A line that has only a time of day gets its date from the receipt, so it shows no age.
- Files from before cluster version 3 have no IDs.
- Files that a lowered retention holds [count only in part](sent-hashes.md#soft-deleted-files). An undeclared resend makes its events visible again, and duplicates them if the retention is then raised.
- A file without an intact copy counts as empty. The retry then restores its events, and duplicates them if the file is repaired later.
