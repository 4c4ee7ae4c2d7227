# Erasure within a stated time

A model's review as a user deleted a tenant, and found its text on all queue disks nine minutes later. Two scripts showed that one tenant's
`query_timeout` kept another's packs. The goal was one time limit that no other tenant can extend.

## Queue disks

Trimmed records stayed in three locations: the current segment of an idle log, spare files, and the end of a recycled file that the next segment did not reach.

| option | result |
|---|---|
| Remove each file instead of recycling it | Writing new blocks takes 1.5 times as long, on every append |
| Overwrite each trimmed payload | Doubles the writes. Recovery also takes a bad payload in the last batch for a torn write, and drops what follows |
| Erase only when a tenant is deleted | Misses expired events, and records that a cut-off gateway appends later |
| Remove a file five minutes after its first payload was trimmed | Built. A busy log allocates each of its files once in that time |

A segment that is mostly a backlog is copied only after a tenant's deletion. With the time limit alone, the copies would share segments with new
traffic, and the whole backlog would be copied every five minutes. The claims log has only hashes, and is left alone.

`BenchmarkAppend` at 4,000 records of 12 KiB a second, for 30 s on four cores of a shared machine, alternately. A delay of 15 s is 20 times the default rate of erasure.

| erasure | CPU µs per append | p99, ms |
|---|---|---|
| None in the run | 103, 114, 135, 109 | 29.9, 30.1, 32.6, 29.5 |
| Every 15 s | 117, 112, 121, 110 | 30.1, 29.5, 45.3, 29.9 |

The third run with erasure overlapped other tests on the same cores.

## Replaced packs

| option | result |
|---|---|
| A fixed grace period for shared packs | A query that outlasts it finds the writers' packs gone on every snapshot, so long queries over recent events would fail in ordinary use |
| Overwrite the erased range of the replaced pack | Objects are immutable, and a versioned bucket keeps the old one |
| The tenants of each object in the garbage record | A writer's pack can have thousands |
| The owner of each single-tenant object, and one list for a record's shared objects | Built |

A shared pack waits for its tenants' timeouts until one of them is deleted, or its data may have expired. A query that then misses a file starts again on a
newer snapshot, which coordinators did already. Deletions are rare, so that ends. A query can still fail, with 503, if it takes longer than the grace period
and than the retention of a tenant that shares its packs: then both promises cannot hold, and erasure comes first.

Three other ways for one tenant to keep another's bytes came from reading the code:

- A final pack was copied only when half of it had expired, so a large segment with a long retention kept the rest. It is now also copied a day after any expiry.
- A deleted tenant's bytes stayed in packs of the minute and hour tiers for up to a day. Those are now copied too.
- A quarantined record kept its pack's expired bytes. It now moves once the pack's segments are compacted.

Query workers write no cache to disk. The payload objects, and the backups and change log, were already deleted in time.

## Documents in the metastore

etcd's own log keeps every write. It starts a file after 64 MB, and removes one only after a later snapshot and beyond the newest five, which on a quiet cluster
takes indefinitely long. Free pages of its database can keep values too, and a backup copies those. A test found a deleted tenant's dashboard
in each member's log, and not in the backups. These options were rejected:

| option | objection |
|---|---|
| Write filler until the log has rotated, and defragment | etcd 3.7 has no call that starts a log file, and `ForceSnapshot` is not synchronized. The filler stays in Raft's memory, and a defragmentation blocks a member |
| Overwrite old entries in place, with the same checksum | A torn write corrupts the log of every member at once |
| Encrypt dashboards with a key per tenant in the metastore | The key would be in the same log |
| Store dashboards in the bucket | It would work. Gateways have no credentials for it, and dashboards would be missing in its outages |
| Each member rejoins from a peer with an empty disk | It receives the leader's log or a copy of its database file, and either can have the text. A sole member has no peer, and each deletion would leave two copies for a while |
| Each member stops etcd, writes a new log from its applied index, and compacts its database | It should work. Each deletion would restart every member, with an election and a comparison of all keys, and a restart beside a dead member is an outage. It needs a stored deletion marker, a lock among members, and an atomic exchange of directories |
| Smaller log files (`wal.SegmentSizeBytes`), of which etcd keeps one | A quiet cluster still has no time limit, and the free pages remain |
| Keep only the bodies in the bucket | Alert states change every few seconds, so each would be an upload, an entry and a garbage record |
| One object with all tenants' keys | Each new tenant would rewrite it, and its loss would take every tenant's documents |

Built: a key per tenant that exists only in the bucket. The first objection above had assumed that a key must live in the metastore. The key is a pack
with an entry, so repair, scrubbing, backups and garbage collection needed no change, and a restore that brings a tenant back finds its key.

- Gateways have no credentials for the bucket, so catalogs serve the keys. They load all of them in the background, which keeps documents readable
  when a gateway restarts during an outage of the bucket.
- The first version created a key at the tenant's first save. A browser test that saves a dashboard during an outage of the bucket then failed, and
  release 0.2.0 had allowed that. The controller now creates each tenant's key when it sees the tenant, and a save asks for one only if it comes first.
  The price is one small object and one entry for each tenant.
- A restore can lose a key's entry while gateways still cache the key. They would then write documents that nobody could read after a restart. So the
  transaction that writes a document compares the entry.
- A watcher that cannot get a key fails and starts again. Skipping the tenant would isolate it better, but an absent rule resolves its alerts.
- IDs are part of the metastore's keys, and are not erased. The web UI made them from titles, and now makes random ones. Hashing them would have needed a
  migration of every stored dashboard.

## The labels of alerts

An alert's labels are values of events, and its state is a document. After a deletion of events the evaluator dropped them, but the metastore's log kept the earlier values, and the tenant's key still
decrypted those. A test kept the stored bytes of a state, waited for `erased`, and read the deleted label from them. So that state was false.

| option | objection |
|---|---|
| Store only hashes of labels | A resolution must repeat the labels, also after a restart of the gateway |
| Store states in the bucket | Rejected above: they change every few seconds |
| Replace the tenant's one key at each deletion | Every dashboard and rule would be written again, and a reader with an old value would take a rule for deleted |
| A second pack with the key of states | One more object and entry for each tenant |
| **The pack has a fixed key for other documents, and two for states** | Built. A rotation cannot make a dashboard unreadable, and the number of objects stays |

With one key for states, the swap and the new values would need one transaction, which cannot hold 2,000 states. With two, each step leaves every state readable, and a new controller simply starts again.
A deletion takes two rotations, and all deletions of a tenant share those of a sweep. An evaluation from before the deletion could have written its labels under the new key, so the metastore refuses that write.

The stage waits for the evaluator. A rule that cannot be evaluated keeps its labels, and so keeps the deletion at `hidden` until it is repaired or deleted. An undelivered resolution does so for an hour.
