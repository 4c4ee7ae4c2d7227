# A restore that loses nothing, and rollback detection

A restore returned the metastore to its last hourly backup. The queue had been trimmed by the commits since, so their events
existed only in packs that nothing named. Revoked keys came back, and new tenants and partitions disappeared.

## Options

All three were reasoned through; only the last was built.

| option | why not |
|---|---|
| Each pack describes itself and its queue ranges, and a restore imports the packs | A fenced writer's pack covers the same offsets as the committed one, and a pack spans partitions, so choosing is an exact-cover search. Commits of duplicates alone have no pack. Writers' packs would have to outlive compaction by an hour. Nothing brings back tenants, revocations or partitions |
| The writer uploads a receipt between its commit and its trim | Twice the PUTs. A writer that dies before the receipt leaves a range that its successor trims. Still no configuration |
| The controller copies etcd's history to the object store, and whatever is irreversible waits for it | Trims depend on the controller |

With the log, the hard cases need no code of their own. A fenced pack never had an entry, a compaction is a logged swap, and a commit
after the end of the log is repeated from the queue, where the claims give the same winners. Packs and commits did not change.

## Details that took thought

- **Revisions are data.** Incarnations and the ages of files are create revisions, so the log is replayed offline into the backup's
  database, one transaction per revision, and the replay checks each number.
- **What waits.** Trims were obvious. Object deletion must wait, or a restored entry names a deleted object. So must claim expiry, or a
  replayed loser wins. A partition's activation must wait, or it holds events and no restored metadata knows it. The first and the third are one
  wrapper around the queue client.
- **New tenants do not wait.** A key would take an upload, 60 ms or more, and a script creates thousands. The queue's records carry the tenant's ID and
  incarnation, so `finish-restore` recreates the tenant from them. Until then no view calls such a tenant deleted, or a writer would drop its records.
- **No standing watch.** Each flush reads the history from the stored position. A buffered watch could hold events from before a rollback and upload them.
- **A new log must not wait for its backup.** If it began at the revision of a finished backup, one that takes longer than
  the 2 minutes of history would be repeated for ever.
- **A restore can be repeated.** Nothing is logged, trimmed or deleted before `finish-restore`, so a wrong file costs nothing.

## Rollback

Three members that start from old copies of their disks agree with each other. Queries then lack events, and to the controller the
newer packs look like orphans. Comparing the store's revision with the log's end is not enough, because registrations and elections soon take it past
that. Instead the store records the log's position after each upload, and the next object starts only then. An object that starts more than
one step ahead proves a loss. One that is exactly one step ahead is normal after a crash, and is compared with the history.

For the queue, a committed position that a partition lacks already stopped its writer, but gateways went on acknowledging into it. The controller
now drains it. The records that it accepted after the rollback cannot be told from those that were committed before, so they stay uncommitted.

## Cost

`zorvane bench --rate 500000 --duration 20s` against `zorvane dev`, on a quiet 32-core VM, three alternating runs each.

| measure | without the log | with it |
|---|---|---|
| Catalogs, CPU s per million events | 0.113, 0.093, 0.090 | 0.107, 0.110, 0.110 |
| Metastore | 0.255, 0.246, 0.250 | 0.269, 0.277, 0.280 |
| All roles | 7.60, 6.29, 6.21 | 5.92, 5.93, 6.18 |
| Ingest p99, ms | 43.7, 38.9, 38.1 | 38.7, 36.4, 36.6 |
| Idle cores | 0.11, 0.11, 0.09 | 0.11, 0.09, 0.08 |

That is about 0.02 cores. The lower total is noise in the other roles. The log was not measured with 300 writers.

The fault suite ran with backups disabled, so its restore scenario at first failed for want of a log. The whole suite now runs with the default.

## Backups and a lost object store

Backups had two copies that nothing repaired, and one dead endpoint stopped pruning. The retained records then kept garbage collection from
deleting what those backups named, so the live endpoints filled.

| option for the repair | why not, or why |
|---|---|
| Copy each object, as for packs | Three hours of the log are up to 54,000 objects |
| **Take a new backup** | A restore needs only the newest backup and the log after it, and both are then on live endpoints |

To prune the endpoint when it returns, the first idea was to delete every backup without a record. That would erase the backups of a cluster whose
bucket a new metastore was pointed at, which is when they are needed. A pruned backup leaves a record instead, until every endpoint has deleted it.

## A trim after a restore

A writer compared each trim with the stored position: one sync and one linearizable read per partition. We tried passing the commit's revision to
the sync instead, which refused one that the log did not reach or that lay 2^35 behind it. That needs no read, but a review found that it misses a rollback of two
metastore disks if the store passes the lost revision within the trim's 10 s. So the comparison of positions is back, with one sync and one read per commit.
The gain was not timed. A new owner no longer trims at once, since it has no revision; the controller does within 5 s.

## A rollback of queue disks

It cannot be prevented, since the members agree with each other. Only the loss of a committed offset was detected. Two more witnesses were free: a gateway
knows the offsets that were acknowledged to it, and a deduplicator's read fails when its log has another history. Both now raise an alert. A durable record
of every acknowledged offset would need the metastore on the ingest path, and was not built.

Reading that code showed that claims never expired again after such a rollback. The pending tick named a position that no longer existed, and its trim
failed before the state was stored. A diverged data partition also never reached the offset that the expiry waited for. The claim log would have filled the queue.

## A mandatory log

`--backup-interval 0` stopped the log, and every promise that rests on the log had a second form for that case: a stop marker and its confirmation, a marker for each removed queue node,
pruning that spared manual backups, a check for restores without an upload, and a reply that a revocation was not backed up. At least six records in `bugs/` are of those paths. The erasure of matching events would have needed
one more. The flag's value is now refused. Only the readers of what 0.2.0 left remain: a stop marker is a gap, and a stopped log starts again with a new backup.

That also closed a hole. Before a new cluster's first flush the log has no ID, which a gateway took for disabled backups, so it created a first key without waiting.

A new node could treat the reply of an old controller without a log as a success, which would keep trims going during an upgrade. It fails instead and names the flag, since a revocation would otherwise count as backed up.

## One command

A restore took five commands, and a copy of one file to each member, since two downloads differ.

| option | verdict |
|---|---|
| Each member downloads the backup itself | Members would need the bucket's credentials, and would have to agree on the end of a log that an old controller may still extend |
| The command also erases the members' disks | A typing error would destroy a running store, or the only database that has changes beyond the log |
| **The command sends one file to members that wait with empty disks** | Chosen. The rejoin check already creates a cluster only when all members are empty and name the same origin |

A member adopts a file only between two rounds of that check, so its origin never changes under a decision. It keeps the file until it serves, and the description of its source for good. A repetition reads
those: it sends a new file unless all members have the same, and otherwise waits and finishes. It refuses another source once a member has data, or `--accept-data-loss` would finish the restore of the wrong file.

One run each on 4 shared cores, with disks in memory: the whole command took 0.7 s for a new cluster with one member. With a database of 632 MB and no log to apply, three members had the file after 10 s and served after 14 s.
That store had generated entries and no queue, so its comparison was not timed.

## A bucket that refuses the log

Stopping the log was also the remedy for a bucket at its quota: every deletion waited for an upload. A deletion needs only that the log has the swap that replaced its object, and that no restore has replaced the store, which a
listing shows. So when a flush fails, garbage collection goes on with the records up to the logged revision. Always doing so would save the flush, but a short grace period would then wait for the next one.

Writing that test showed another bug. The collector marked an object as handed out before the sync. After a failed sync, its next pass deleted the record and left the object to the next inventory.

A full store also pruned older backups when the newest was unreadable and no new one fitted, which left nothing to restore (`TestFullStoreKeepsTheLastReadableBackup`).
