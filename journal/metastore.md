# The metadata store and its client

## Problem

One store decides exactly-once: a commit adds file entries and advances queue offsets together. It must take 300 writers at a
commit p99 of 100 ms, hold 3 million entries, and feed configuration to about 400 processes. A request to it can time out and
still be applied later.

## Starting figures

Measured before the build, on etcd 3.7.4 with three members and the load on eight shared cores:

| question | result | decision |
|---|---|---|
| One 4 KB key per commit, or 100 keys of 200 B | 3,484-6,229 commits/s against 347-646 | One key per pack |
| 300 watchers on the commit prefix | commit p99 from 20 to 479 ms | Only catalogs watch entries; all roles watch `config/` |
| Paging 3 million keys with `WithLimit`, or `GetStream` | 0.8 s per page against 8.9 s in all | Stream |
| Stock client with one member frozen | 10 of 30 puts still went to it | Choose endpoints ourselves |
| One put with a long timeout across a leader failure | fails after 7 s; retried every 100 ms, succeeds in 1.1-1.4 s | 1 s per attempt |

etcd was the only store measured. It embeds without cgo and has transactions, leases and watches.

## Decisions

**Raw gRPC connections instead of `clientv3.Client`.** The stock client also waits for an unreachable member and hides watch
reconnections. We keep its operation builders. The price is no password authentication for an external etcd.

**Every write is safe to apply late or twice.** Retrying is then always allowed, and callers see an unknown outcome only after 10 s.
Comparing a key's revision is not enough for a creation: create, delete, and the delayed copy of the creation brings a revoked API key
back. Tombstones would fix that and never go away, so each deletion writes one shared marker that creations compare.

**Identities are revisions.** A tenant's incarnation, an upload lease's ID and a controller's term are create revisions. They need no
counter, and a reader at revision R can tell "deleted" (ID <= R and absent) from "not seen yet". With etcd's random lease IDs, garbage
collection could not.

**The epoch has its own key.** Comparing the partition record's revision would fail a commit whenever a gateway reserves the partition.
Putting the epoch in the position's value would halve the comparisons, but make reassignment race with commits. Two comparisons per
partition pass etcd's default of 128 operations at 64 partitions. Nested transactions do not help, because a nested comparison guards
only its own branch. So the limit is 4,096; a test commits 500 partitions and 12,000 segments at once.

**The view is copy-on-write.** With 4,000 tenants and 1,200 partitions, a tenant change takes 10 µs (B-trees), a partition change 91 µs
(one slice copy), and a key lookup 0.4 µs without allocation (`go test ./internal/metadata/metastore -bench View`, on a loaded machine).

**A soft size limit.** At its quota etcd refuses every put and lease grant, so the compaction that would free space cannot commit. A flag
key that only growing writes compare stops growth at half of the quota.

**Backups are etcd snapshots.** Copying keys would lose their create revisions, which are incarnations and the dates of retention.
In a restore of a development cluster, events from before the backup were found and later ones were gone, as expected. The partition
that had been trimmed since stopped with "position is trimmed" until `skip-trimmed` had run and its writer had restarted.

## Measurements

Three member processes with TLS and fsync on one 32-core VM and one disk, shared with other work (load average 11-25). A throwaway
driver ran 300 writers, each with its own client, four partitions and 100 segments per pack. Each figure is one 4 s run; the two
columns are the two runs made, before and after the changes below.

| load | first run | second run |
|---|---|---|
| 300 commits/s: p50, p99, cores of all members | 3.9 ms, 12.6 ms, 1.9 | 3.4 ms, 8.6 ms, 1.9 |
| Closed loop: commits/s, p99 | 6,290, 112 ms | 7,093, 86 ms |
| Idle with 20 registered watchers: cores of all members | 0.116 | 0.074 |

The slowest commit around a fault, with 20 writers: 1.0-2.0 s when the leader was frozen, 1.0-3.1 s when it was killed, and under
0.2 s when a follower was killed and restarted.

## What was wrong at first

- The attempt timeout doubled after any three failures, including refused connections. In the first run one commit took 9 s across three
  quick restarts and a freeze. It now doubles only after timeouts. That sequence was not run again.
- A follower opens a new TLS connection for each lease renewal that it forwards; handshakes were over a tenth of the idle profile.
  Clients now call the leader. In the same step, watch probes went from 0.7 s to 2 s and database commits from 100 ms to 500 ms. Together they
  took the members of an idle development cluster from 0.103 to 0.078 cores; the three were not measured separately.
- A watch that starts after the current revision gets no progress notifications, so a probe would take an idle member for a frozen one.
  Watches start at the last applied revision and skip its events.

Not measured: 3 million entries through this client, a real network, and defragmentation.

## Reads and trims across a restore

The change log can lack the last commits, which the writers repeat from the queue. The audit found three consequences.

| symptom | fix | alternative |
|---|---|---|
| A query returned fewer events than before the restore | `finish-restore` stores the queue's end offsets, and catalogs refuse strict listings until they are committed | Making commits wait for the log would put an upload in every commit's path |
| An earlier tail position returned the repeated commits again | A position from before a restore has expired. The revision bump identifies it | |
| A writer that outlived the restore finished a pending trim, past the restored position, and lost acknowledged events | After the log's sync, the writer compares the trim with the stored position. That is one more read per trim, whose cost was not measured | Dropping pending trims with the lease leaves a race with a paused process |

## Unknown versions

A reader fails on a value of an unknown version, because skipping it would make a tenant or partition appear deleted.
