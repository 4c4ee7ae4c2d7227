# Sealed history

## Problem

The metastore and every catalog held one entry for each final pack: 62,000 a day at full size, and 24.8 million after 400 days. With 1.86 million,
a restart of both catalogs took 16 to 19 s, and a backup had 355 MB. By extrapolation, a catalog's scan outlasts the metastore's history near day 190, and the
4 GiB limit stops commits near day 336. Almost none of those entries ever changes again before it expires.

Moving them out is the one change here that can lose data, because garbage collection deletes what it cannot see.

## Options

Only the last was built. The others were compared by reading the code.

| option | objection |
|---|---|
| A key for each tenant and day | 16 million keys at 40,000 tenants |
| One key per table, which names a root object, which names manifests | Two new kinds of object, and each needs repair, scrubbing, backups and garbage records. A cold listing makes two round trips. The root must be read to learn that nothing has expired |
| The same, with every final pack of one tenant | 36,000 small tenants would need 14 million objects instead of about 14,000, and existing packs would be copied |
| **A manifest is a pack of a fifth tier** | Its entry's segments are the sections, with their checksums. The existing code then copies, repairs, scrubs and collects it. The entries of a table's manifests are its root |

The cost of having no root is 63,000 manifest entries at 400 days instead of 12,000. The unsealed days have more than that.

## What makes it safe

- **One operation.** Sealing, merging, unsealing and changing locations are all `Rewriter.Rewrite`, which never changes a file. `Encode` decodes its own
  output and compares it. Retention unseals first, and then runs its old code in a second swap.
- **An entry keeps its revision.** An unsealed entry has a new key, whose create revision would have dated its garbage record. A backup that names the pack
  through the old manifest would then not have protected it.
- **References are a snapshot.** An entry can move to a manifest and back, so reading the index and then the manifests can miss it in both. The inventory clones
  the index instead. That made a pack that was collected during a listing look lost, so repairs are planned from a second snapshot.
- **A lowered retention hides whole sections.** Unsealing them to soft-delete each file would put 23 million entries in the metastore for 72 hours.
- **Expiry needs no space.** If the manifest of the remaining entries cannot be uploaded, they are unsealed too.

## Which manifests

A manifest holds up to 1,024 packs of one table, or shared packs of one range of tenants. A new one absorbs the newest manifests of the same tables while
they have at most twice its packs. `plan_test.go`, over 400 days:

| files a day | manifests | writes of each entry |
|---|---|---|
| 1 | 2 | 5.3 |
| 7 | 4 | 4.6 |
| 60 | 26 | 2.8 |
| 360 tenants in shared packs, with a hundredth of the limits | 282, with 17,290 sections for 144,000 files | 3.4 |

We had guessed that shared packs would shrink 20 times, and they shrink 8 times. For 36,000 small tenants that leaves 1.7 million sections, about 100 MB of
the metastore, which no cluster has been loaded with. Never merging would leave about twice the square root of each table's files, by arithmetic 360,000
entries beside the unsealed days. One manifest per small table would make a panel of 7 days read 400.

## Listings

The cache holds the frames that a listing sends, in runs of 256 files: 20 MiB for 290,000. `BenchmarkLargestTenant` and `BenchmarkLargestTenantSealed`, in ms,
three alternating runs on 4 CPUs of a busy machine:

| listing | time |
|---|---|
| Unsealed, repeated | 47, 44, 48 |
| Sealed, repeated | 33, 35, 51 |
| Sealed, cold, at 30 ms a request | 236, 238, 247 |
| Sealed, seven files | 0.41, 0.43, 0.23 |

The cold listing's floor is five rounds of 64 reads, or 150 ms. Listings are no longer in commit order. Nothing relied on it, and keeping it would have
meant decoding the frames.

The first listing of 2.4 million files took 4 to 5 s, and once exceeded the 5 s after which a client takes a catalog for frozen. A catalog now answers
`manifests_loading` after 2 s, and the client asks again.

## Restores

We expected a small backup to make a restore fast. The members served after 5 s, but the whole restore took 96 s, because `finish-restore` listed the bucket twice,
and that had only 177,000 objects. With the whole change log, no pack of a restored manifest can have been collected. So it now reads one byte of each
entry's object, once: 43 s. With 188,000 entries and both passes, it had taken 66 s.

Merging created a new way to lose data. A downloaded backup that is no longer retained names manifests that have since been merged and collected. Dropping their entries
would have lost up to 400 days of a small table, whose packs all still exist. Keeping every replaced manifest would add millions of objects. Instead `--accept-data-loss`
finds the later manifests by their first bytes. An entry in them that is older than the restored revision was live at it. An entry that was unsealed since,
and not sealed again, is not found, and `zorvane verify` lists its pack as leaked.

## Simulation

`internal/controller/sealing/simulation_test.go` runs the real sealer, retention, compaction dispatcher, garbage collector, inventory and object store client on a
fake clock, against a model of the metastore. A seed chooses pauses, timeouts before and after a transaction, lost leases, crashed and deposed controllers, unreadable objects,
emptied stores, backups, restores, a lowered and raised retention, and a tenant's deletion. 600 seeds pass (`-seeds 600`, 130 s), with 19,187 seals, 8,978 merges,
20,206 unsealings, 2,093 changes of locations and 1,277 restores. It found no defect in the protocol. Each safeguard is disabled in turn:

| disabled | violation, found within three seeds |
|---|---|
| Lease comparison | A manifest with an entry has no copy |
| Original revision | A backup's pack was deleted |
| An unreadable manifest stops the deletion of orphans | A sealed pack was deleted |
| Backup records | A backup's object was deleted |

The tasks use goroutines, so the coroutines of the older simulation could not drive them. Delays are a hash of the seed, the request and the time instead. The order of maps
still varies, so a seed does not repeat exactly.

## Listing an `object-store` node

versitygw reads and sorts the whole directory for each page of 1,000 names. With 1.86 million objects, a listing had not ended after 5 minutes. The role now keeps the directory's names from the first page of a listing to its last, under an ID in the
continuation token. Sharing them between listings would be wrong, since an inventory must see every object that was stored before it began. Subdirectories would have changed every name. `BenchmarkListing`, one run each on 4 busy cores:

| objects | before, s | after |
|---|---|---|
| 50,000 | 2.8 | 1.6 |
| 200,000 | 27.9 | 6.3 |

The rest is linear, at 31 µs an object for client and server together.

## The controller's memory

Its process reached 5.3 GiB for 1.2 GB of sealed packs. The first load held them twice, since it concatenated the manifests' lists, and the collector then allowed as much garbage again. The array is now allocated once, and does not count
toward the heap's growth. With 3 million files, 20 s after the start and in one run each, the controller had 491 MiB more than the other catalog before, and 232 MiB after. Its peak went from 901 to 789 MiB. By arithmetic, 400 days now take about 2 GiB.
That was not measured: loading them did not end within 8 minutes on the busy machine.

## What remains

- The controller holds 48 bytes for each sealed pack, 1.2 GB at 400 days. It reads all 2.7 GB of manifests in each term. Only
  names that start with the tenant and day would let it list and judge one part of the bucket at a time.
- The planner of token indexes lists all final files of a table whenever they change, through the catalog's cache. Beyond 6 million files it reads manifests again.
- Expiry advances in steps of 1/64 of the retention. At 400 days one step unseals 6 days, and its garbage records name 370,000 objects.
- A `count(*)` lists every file, although the sections have the row counts.
