# Key columns and fingerprints

## Problem

When a claim is gone, a writer [compares events with stored rows](stored-request-ids.md#events). A row did not show three things that its key had:

- Which field was its ID, and whether it had a time. An untimed event therefore matched only if all fields were equal, and a retry that changed one was stored twice for 16 of 24 tenants.
  To make that rare, claims [waited for a partition without a quorum](partition-outages.md#expiry) until their WAL was half full, so one partition could exhaust every tenant's share.
- The key time of a line that continues another one.
- Anything at all, once the row is erased.

## Options

| design | bytes per event | verdict |
|---|---|---|
| Store every key among the request IDs | About 9, by the figure for requests of one event | Exact, and it would delete the matcher. But it adds that to every span and Loki line, beside about 20 for a compacted event |
| Store only the keys of untimed events there | About 9 for those | The first plan. An entry has its time only to 9 minutes, so with a short window an ID that is reused later would be dropped, which is a loss |
| A hidden column with 64 bits of the key | 8 | Exact times. But after a loss, a tenant with 100,000 IDs a second compares 4e8 keys with 7e8, and has a false match with a chance of over 1% |
| The ID field's name in the footer | 0 | A merge joins rows from before and after a change of `event_id_field`, and rows with and without a time |
| **A hidden column with the key's scheme** | 0.04 to 0.15 | Chosen. The row has the ID and the exact receipt time already. Merges keep the column as they keep the order columns |

The column marks timed rows too. An erasure then knows which rows had a key, and of which fields, without the tenant's settings of that time. It leaves one fingerprint of 9 bytes for each, and at first left none for other rows. [Now each row leaves one](deletion.md#regrouped-retries).
A row with a key time gets a fingerprint when it is written, because a retry without its neighbours cannot know the row's `_time`.

## Which rows share a window

The first guess was one window on each side of the receipt. That fails in the very test of the duplicate: the window counts uptime, so an outage moves two attempts further apart than that on the wall clock.
A lookup now takes the rows whose claims the record would have met. For a skipped partition those begin at the last expiry that waited for it, which the horizon keeps, and have no end. That equals what
waiting gave. The margin of one more window, which the search for request IDs has, would have dropped an ID that is reused every two windows.

The partition stays in the horizon until its deferred records are replayed. Its first lookups are cold, so deferring is the usual case, and the partition is deleted as soon as it is committed.

## Cost

`go test ./internal/ingest/writer -bench KeyColumns`, three alternating runs on 4 cores of a shared machine. Records without keys do not change.

| events with an ID | bytes per event, without and with | ns per event, without | with |
|---|---|---|---|
| All | 57.71, 57.75 | 371, 384, 396 | 425, 439, 429 |
| A random half | 46.76, 46.91 | 368, 309, 421 | 488, 404, 373 |

So a key costs about 0.05 µs more, beside the [1.8 to 2.3 µs](event-ids.md#default-identity) of its claim.

## What is left

- The fingerprint of an erased untimed event has its time only to 9 minutes. A lookup may take an event that reuses its ID that much outside the window for a retry.
- The key of a created document has no time, but a lookup finds a timed row only at its time.
- Rows from before cluster version 3 have no key columns, so an untimed event matches them by all fields, and their erasure leaves no fingerprint.
