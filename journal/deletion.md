# Deleting the events that match a condition

A tenant must be able to erase one person's events. Files are immutable, compaction replaces them at any time, and copies of an event are in the queue, payloads,
quarantine, replaced packs, checkpoints and token indexes. The goal was one commit that hides the events, and a state `erased` that is true.
[docs/deletion.md](../docs/privacy.md#delete-events) has the behaviour, and [its format](../docs/formats/deletion.md) the invariants.

## What hides the events

| option | result |
|---|---|
| Rewrite the files, then reply | The reply would take hours for a large table |
| A mask of row positions for each file | A merge that runs meanwhile voids the masks of its inputs, a quarantined record has no rows yet, and a mask can have millions of positions |
| The predicate in the metastore | It is personal data, and etcd's log [cannot be erased](erasure.md) |
| A pack entry whose object has the predicate | Built. Its revision orders it with every commit and swap, and repair, backups, restores and garbage collection already handle packs |

A deletion covers the files with a lower revision. The first design used the snapshot of the count as the boundary, but a merge between the count and the commit gives
a file with rows from both sides. So the boundary is the entry itself, and a second count adds the commits in between. To cover the queue, the request first waits until the writers
have committed it. Quarantined records are covered by their queue offsets, because their times of receipt come from the gateways' clocks.

Every merge drops the hidden rows, and a swap refuses the output of one that did not know of a deletion. So a newer file never needs the predicate, compaction can go on
during the rewrite, and the search has a fixed set of files. Such a swap changes no answer, so it does not raise the table's epoch: dashboards load again once for each deletion, not for each file.

## Regrouped retries

An equal retry was dropped by its request ID. The same events in another request came back: those with keys after the window, and the others at any time. A test with five kinds of keys,
before and after the rewrite of the files, showed that in all ten cases.

| option | result |
|---|---|
| Keep the predicate in force for later arrivals with earlier times | Rejected. The condition is personal data, and would stay for up to 400 days. Keyed hashes cannot evaluate `LIKE` or a search. It also drops events that were never stored, such as a backfill, and after `"where": "true"` it closes a time range for good |
| Keep the claims of erased events | Covers only keys, and claims are memory on three nodes |
| Look up only the fingerprints that keyed rows already left | Covers no plain log line |
| **Each erased row leaves a fingerprint of its time and fields, and old events are looked up** | Built. It drops exactly the events that were deleted, expires with their files, and has no readable value |

Until the rewrite there are no fingerprints. Deferring the records until then would have made a backfill wait for hours, and held back the next deletion. So a lookup computes the fingerprints of covered rows
with equal times, and evaluates the predicate only if one of them matches.

The fingerprints can be larger than the rows, which would have exceeded the limit on the output of a merge, and stopped the erasure for good. That limit and the compactor's memory now count them.

### What has no fix

In each of these cases, two histories give the server the same requests at the same times. In one the last request is a retry, and in the other its events are new and must be stored. So no server is right in both, and
this one prefers a duplicate to a loss.

| last request | the history in which it is new |
|---|---|
| An event has no time and no key | The same line is logged again |
| It has a key and no time, the window is over, and the request has no `Zorvane-First-Attempt` | The ID is reused, as it may be after the window |
| It has no key, and the request has a new `Idempotency-Key` | The tenant has deleted a bad import, and imports it again. A new key is the documented way to store equal events again |
| It has no key, and the request is not recognizable (`Zorvane-Deduplication: none`) | An equal line is logged in the same second, or on the same date |
| It has no key, and one of its fields differs from the stored row, as after a change of redact rules | It is another event at that time |
| Its first attempt was a payload that is lost, and the request differs | Any backfill: nothing is known of the lost events |

`Zorvane-First-Attempt` was tried on paper as the sign of a second import. A sender whose clock is a few seconds behind would have lost its first requests silently.

Two rare cases are left that do have a fix. Events with a future time are not recognized if they were in quarantine during the deletion. And rows from 0.2.0 have no key columns, so they are recognized only by their time and all fields.

### Retries during the request

A writer learned of a deletion from its view, so a resend of a lost payload just after the reply could store the events. A test with a delayed view showed it. The writer's read of the claim horizon, which is in each cycle anyway,
now has the revision of the last deletion too.

That leaves a retry that was checked before the deletion and is committed after it. Letting each commit compare that revision would have let one tenant's deletions reject every shared pack. So the deletion closes the gap itself: it waits for the
queue once more, and adds a second entry in the rare case of a match. The reply takes up to one more flush interval while the tenant sends.

The first version let any attempt add that entry. One from a paused gateway could arrive after another had got its reply, and erased a second import. The controller now ignores the attempts of a settled deletion.
It also compared an event whose ID a rule had redacted by its stored fields, and so dropped a new event that equalled a deleted one only after redaction. Such an event is now compared only by its key.

Content keys had the same loss, which a test reproduced: two events of one millisecond differed only in a redacted address, one was deleted, and the other arrived afterwards and was dropped. Such an event is now compared by its key and by
its fields as they were sent. The cost is that a retry restores a deleted, redacted event if its request starts with other events, because its key is then another, and the erased row has only the redacted fields.
A second fingerprint for each redacted event, of its original fields, would recognize that retry. It was not built.

An event without a key is still compared after redaction, since its record has nothing else. Marking the redacted rows would store such new events, and would also restore every redacted event of a regrouped retry. It was not built.

### Cost

A tenant without deletions pays one lookup in the view for each record, and two bytes in each keyless one. Each cycle reads one more key in the same transaction. An erased row leaves one entry of about 9 bytes, and two if it has a key.

| `go test ./internal/ingest/writer -bench ErasureLookup`, three runs on a shared machine | ns per event |
|---|---|
| New events of a tenant with a deletion, of which the writer decodes only the times | 15 to 16 |
| Events from before its deletion, to compute their fingerprints | 503 to 609 |

Those old events also take one listing for each cycle, and the blocks of IDs of their own minutes, as [any backfill](stored-request-ids.md#costs) does. The rate of a backfill after a deletion was not measured.

## Stale reads

A gateway, a worker and a catalog that are cut off together can answer `allow_stale` from before the deletion. A 200 with a list of unconfirmed nodes, as a revocation has,
would break the promise. Waiting for all nodes would let one dead gateway block all deletions. Each query passes a gateway and a catalog, and each refuses a snapshot below the
tenant's `deletion_snapshot`, so the reply needs all nodes of only one of the two roles.

## When it is erased

A timer would report `erased` while a queue node is down or a backup is kept. Each stage instead ends on evidence, and the record names the stage.
Two ways to finish sooner were rejected because other tenants would pay for them: shortening the time for which queries keep a shared pack, and copying the queue's backlog for each deletion.

The model test first took 146 s, of which its steps took 8. The guess was the pace of compaction. The cause was its own tails, which pin replaced packs for two minutes after their last call.

## Measurements

`zorvane dev` with one writer and one query worker on three cores of a shared machine, with its data on tmpfs and no injected latency. Each table has ten days of events of 170 bytes.
The ranges are of two runs. Queries have `no_cache`, and each figure is a median of seven.

| | 10,000 events, 1 file | 20 million events, 18 files, 535 MB |
|---|---|---|
| Dry run of `email = '...'`, 10 to 34 matches | 13 to 15 ms | 40 to 125 ms |
| The deletion's reply | 270 to 401 ms | 260 to 450 ms |
| Until the files are rewritten, with a sweep each second | 3 to 4 s | 3 to 6 s |
| The same for 5 million matches in all files (one run, two deletions) | | 12.5 s, 9.0 s |
| `count(*)` before, and while the events are hidden | 2 ms, 2 to 4 ms | 3 to 4 ms, 12 to 29 ms |
| `avg` by service before, and while they are hidden | 2 ms, 2 to 3 ms | 44 to 49 ms, 51 to 67 ms |
| Another tenant's query during the rewrite, median (4.2 to 4.4 ms when idle) | 3.9 to 4.6 ms | 4.0 to 5.8 ms |
| Its 95th percentile (6 ms when idle) | 5 to 6 ms | 7 to 13 ms |

With delays of seconds for backups, garbage and the queue, and a `query_timeout` of 20 s, the last deletion of each run was `erased` after 31 s and 38 s. The times with the default flags
are derived from those flags, and were not measured.

Tenants without deletions: four alternating runs of the commits before and after, on the same cores, show no difference beyond their spread.

| benchmark, ms | before | after |
|---|---|---|
| `Queries/ErrorsByService` | 0.62 to 0.83 | 0.60 to 0.76 |
| `Queries/TopUsers` | 8.2 to 8.6 | 8.4 to 9.4 |
| `TinyFiles/Dashboard` | 33 to 44 | 36 to 45 |
| `LargestTenant/repeated` | 57 to 69 | 43 to 73 |
