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
