# Comparing events as they were sent

## Problem

Three rounds of fixes for retries after a deletion had each traded a revival for a loss, because an erased event was identified by its stored row. The tests imitated the gateway's encoder, and so missed that the gateway
gave requests with event IDs a random ID.

So the first step was a randomized model, `TestRandomRetriesLoseNoNewEventAndReviveNoDeletedOne`. It sends seven kinds of events through the real ingest API to real writers, among changes of rules, deletions, deferrals, expiries,
losses of claims and a lowered retention. A missing new event always fails it. Before the fixes, 14 of 16 seeds of 60 steps failed: 7 with a missing event, and 7 with a duplicate or a revival.
After them, 3 of 150 seeds still lost an event: I had left the new column out of untimed rows, and after a loss of claims such a row matched an event that was sent in its redacted form.

## The hash of a redacted row

| design | verdict |
|---|---|
| A plain hash of the original fields in a hidden column | Confirms a guess of the redacted value, for the whole retention |
| A hash keyed from the cluster secret | A rotation of the secret brings deleted events back |
| A hash keyed with the tenant's nonce, or its document key | Both are in the bucket, beside the hashes |
| A keyed hash | A retry after a rule was added cannot match an erased row that was never redacted, unless its record also has the plain hash |
| **The plain hash, encrypted deterministically with a random key that the cluster secrets wrap** | Chosen |

Encryption gives both directions. A writer decrypts the record's value to ask for an erased row that was not redacted, and encrypts the hash of an unredacted retry to ask for one that was. A compactor copies the encrypted values, and needs no key.
The row's time is a tweak, so equal redacted values cannot be linked. Each controller wraps the key with each of its secrets, and every step of a rotation restarts the controller.

A gateway spends 240 to 275 ns more on each event of a request in which a rule changes every event, in three runs. Each changed row adds about 18 bytes to its record, and 8 to its file.

Rows that were redacted before the raise have no such hash. Their fingerprints must keep matching, but the old comparison is what loses events. It therefore applies only to tenants that are older than the raise, and to events that are timed before it or
[before the latest row that the tenant had then](bugs/raise-revived-redacted-future-event.md).

The claims stay plain. A key has to be equal under all rules and on all gateways, so encrypting it means that writers claim both forms for a window after the raise, and a mistake there stores every retry twice.

## Event IDs after the window

Comparing rows was [too slow for backfills](stored-request-ids.md#events). So each timed row with an ID leaves the fingerprint that its erasure would. Spans do not: 9 bytes are nearly half of a compacted span, and the manual promises
nothing for a regrouped retry of them after the window. Untimed IDs do not, since a bucket of 9 minutes would drop a reused one.

`go test ./internal/ingest/writer -bench KeyColumns`, one run on 4 cores of a shared machine, with an ID in every event:

| | bytes per event | ns per event |
|---|---|---|
| No key columns | 57.71 | 417 |
| Key columns, from [the earlier measurement](key-columns.md#cost) | 57.75 | 425 to 439 |
| Key columns and fingerprints | 66.64 | 806 |

The lookup costs a binary search per event and per file that overlaps its bucket. A backfill of 2.4 million events with IDs, a millisecond apart, in 120 uncompacted files, took 4.0 µs per event against 1.9 µs without lookups, in one run.
It mostly searched its own files, whose claims were alive, because the horizon's revision is that of the last trim. At 100,000 IDs a second a bucket has 490 MB of fingerprints, which no cache holds. So each tick now
gets a revision by which its records are committed, and IDs are searched only up to that of the expired tick. A backfill then meets its own files only if it writes to the same 9 minutes of event time for over an hour.

## Soft-deleted files

An identical request without `Zorvane-First-Attempt` is either a retry or a new import of events that a lowered retention has hidden. Dropping it loses the import once the soft-deleted file is destroyed. Deferring it until the
file is restored or destroyed hides acknowledged events for three days. So it is stored, and a raise of the retention then shows both copies.

Removing the older copy at its restore would be right, but a request ID belongs to no row. The new file would need a tombstone for each row, with a count for equal ones, and each restore a lookup of all its rows.
That was not built, since a wrong tombstone is a loss and the present fault a duplicate.

The fingerprint of a timed ID is no proof of an erasure, since stored rows have it too. In a soft-deleted file only those of an event's contents count, so a deleted event whose fields have changed is stored.

## Deletions without an end

Such a deletion would raise `max_deleted_time` to the largest time, and every later event would be hashed and looked up: 410 ns against 13 ns per event in `BenchmarkErasureLookup`, and a call of a catalog per cycle.
The controller therefore raises it only to the latest row of the covered files. If the table has a row in the far future, later events are still looked up, in the files from before the deletion.

The first idea for quarantined records was to give the replayed file the deletion's revision as its oldest one. Dashboards take that revision for the time at which rows became visible, so it would have hidden them.
