# Recover what the bucket has and the metastore does not name

Four faults left intact objects in the bucket, and the cluster without their events or their effect. A review of the design had called three of them limits, because
"the only record was in the missing part of the log". The cause is common: a pack is bare Parquet files, and only its entry says whose they are.

| fault | before | now |
|---|---|---|
| Every disk but the bucket is lost within 2 s of a commit | 700 of 800 visible events | 800 of 800 |
| A restore with a gap that has a deletion of 10 of 100 events | 100 visible | 90, and the time from which to repeat the rest |
| A forced restore from a file whose manifest was collected | 0 of 10 | 10 of 10 |
| Every copy of a manifest is lost | 503 for good | 20 of 20, if the entry has a digest or the controller has read it |

## Commits after the end of the change log

| option | result |
|---|---|
| Show a commit only once the log has it | Not built. Freshness would depend on the controller, and on an upload for each flush |
| A second object with each commit's entry | Not built. It doubles the writers' uploads |
| Adopt the packs of the leases that were live | Impossible with the old format: a pack names neither its tenants nor its offsets, so a pack that lost its commit looks like the winner |
| **End the pack with its transaction** | Chosen. It needs no request, and adds the entry's size and about 100 bytes to a pack |

The *intent* is written before the commit, so it cannot say whether that happened. That matters less than it first seemed. A pack has acknowledged records either way, so the
restore may commit it now, under the writer's own rule: each offset once. It must only choose among overlapping packs, and the epochs and the order of one writer decide that. A packless commit leaves a gap,
which is skipped and recorded as a loss, unless the queue still has records of it.

Commits are repeated only after the whole log. A deletion is confirmed once the log has it and the commits that it covers, so no later pack has its events. In a gap that does not hold.

It was a wrong guess that a log without a gap is whole: one that has [lost its end](bugs/restore-adopts-deleted-events.md) has none. So deletions are now repeated in every restore, in one order with the commits.
Adopting no pack before such a deletion was the other option. It would lose visible events whenever a bucket-only recovery meets an unconfirmed deletion.

The object of a deletion is no sufficient evidence either: it can be [collected before a pack with its events](bugs/restore-misses-collected-deletion.md), and its intent precedes its entry by one upload.

| option | result |
|---|---|
| Collect the predicate last | Not built. It would also let a restore with a gap apply more deletions. But it must outlast orphans too, and its own failed deletion needs a second stage `orphans`. It does not order commits and entries |
| Let each writer's intent list the deletions that the writer knew | Not built. A deletion that failed after its upload is known to none, so it would cover every later commit |
| **An empty tombstone whose name has the entry's revision** | Chosen. It has no personal data, so it can stay as long as the log. It proves that the entry existed, and when |

The intent ends with its own CRC32C, so it has a constant checksum. The checksum of a whole replaced pack therefore needs no new field in the entry.

## Deletions in a gap

The object of a deletion gets the same intent, with a revision that precedes its entry. If that is not before the restored revision, the deletion covered every restored file, and is added again.
An earlier one is not, since it would now cover later events. For the same reason nothing is added once a writer has committed that tenant's events to the restored store.

**Left:** the object is deleted minutes after the files are rewritten, while a backup keeps the old packs for hours. Keeping it as long would keep the condition, which is itself personal data, and delay `erased` for every deletion.
Rules exist only in the metastore. Covered records that were still in the queue are committed after the entry. So the command names the time from which to repeat both.

## A lost manifest

An intent in final packs would help no stored data, and a final pack of one file would stop being a Parquet file. So the rebuild uses what exists. The footers give each file's size, rows and
time range. The manifest's entry has their sums for each tenant and table, and the number of packs. A search assigns files to sections, and its result counts only if it is the only one. A guess could give a file to another tenant.

| manifest | search |
|---|---|
| 1,024 packs of one table, which is how the packs of larger tenants are sealed | Found |
| One pack of 8,192 tables | Found |
| 4 packs that each have a file of the same 100 tenants | Gives up after 2^27 steps, in about 1 s |

The last is a subset-sum problem. The checksum of a section cannot decide it, because it covers revisions that no pack has. Only a description in each file would, for files written later.
The only result is the original one only if no pack is lost. That was [overlooked at first](bugs/rebuild-gives-pack-to-other-tenant.md), so the set of packs now needs a proof: the controller has read the manifest, or the entry has a [digest of their names](bugs/manifest-lost-between-terms.md).
A rebuilt file gets the revisions of its section, so it expires with that section's newest file.
