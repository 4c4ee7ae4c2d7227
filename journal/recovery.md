# Recovery that trusts no restored state

Each recovery path believed something that it had restored: a backup file's claim to have the whole change log, a queue's offsets, a gateway's
saved keys, a queue node's list of partitions. Scripted procedures on a running cluster lost acknowledged events while `status` passed.

## Appends after the loss of most queue disks

The partition reuses offsets, its committed position no longer exists, and it keeps acknowledging. The options were reasoned through; only the last was built.

| option | why not, or why |
|---|---|
| Refuse appends after a restart of a majority, until the metastore confirms the position | Ingest would stop if the queue restarts without metadata quorum. A commit in flight can also land after the check |
| Commit again from the trim position | The rolled-back log has records that were committed. They win their own claims, and are stored twice |
| Replace every partition after every restart of a majority | The same ambiguity until it is sealed, and churn at each cluster start |
| A marker entry per restart, and resume at the last one | Wrong after two restarts. Resuming at the first one is wrong if the disk copy has one |
| **A random step in the Raft term, and commits record the generations that they cover** | No new WAL record, no wait on the append path, and one more key in a pipeline's first commit |

The step comes from the three members' nonces, so that they choose the same term and the first election is not repeated.

### The chained checksum covered only sizes

The first cluster test still lost five events. A partition that had grown past its committed offset was not seen as diverged at all. The chain
hashes each payload's CRC-32C, a queue record ends with its own CRC-32C, and the CRC of such data is a constant. So any two histories with equal
record sizes had equal checksums. The simulation's payloads have no trailer, and never showed it. Hashing payloads again would cost CPU and change every
stored position. The chain now includes the generation, which is 0 in older data.

### Claims of lost records

A claim outlived its record, so sending a lost request again, which is what an operator does next, gave a 200 and nothing. The claim log cannot
delete. The metastore lists the lost ranges, and a copy that loses to one claims again under a derived ID. The deduplicators did not change.
Left open: a claimed, uncommitted record whose offset is reused, or whose loss leaves the committed position valid. Closing that needs the generation in each claim.

## A backup file that is older than the log

"Has the whole log" was true when the file was downloaded. `finish-restore` took it as true for ever, and so took deleted partitions as committed.
Evidence from the queue catches that example, but not a file that names packs which compaction and garbage collection have since deleted, or a lost
revocation. So the command lists the log. The file records its bucket, which keeps the documented command line working.

With consent, partitions that the file lacks are added as draining. The first version added only those with records. Running deduplicators then waited for ever
on empty claims partitions that no longer existed in the metadata, and nothing was committed again.

## Two processes with one name

The simulation, given routes per process, split the released code in 50 of 60 seeds: two histories at one offset, a lost record, a panic in Raft, or a stall.

| option | why not, or why |
|---|---|
| Accept only the nonce that was admitted last | A restart forgets it, and a delayed join request fences the live process |
| Let the metastore decide | The queue must work without it |
| **A stored roster of ordered incarnations, in every message** | A process passes the gate only once both others have fenced its predecessor. It costs about 24 more bytes per message |

600 seeds of that simulation, and of the general one, pass. The roster gives safety alone: the old process also took the name back when it renewed its
lease, which sent every peer to a fenced process.

At first a superseded replica rejoined at once. A paused process then learned of its successor from its socket buffers and displaced it, and with one more node down
there was no quorum. It now stays silent unless its peers still send to it 5 s later. Its heartbeats also made the successor look unreachable, so they now name their process.

## Replicas of deleted partitions

A node with an old disk waited for tombstones that two wiped peers no longer had. Asking the peers fails once they have left the cluster, so the
topology decides. But a restore skips partition IDs, and so a wrong file makes live partitions look deleted. Their records are kept for as long as garbage collection is suspended.

## Stale reads and old gateway disks

Refusing only those stale queries whose `min_snapshot` precedes the restore was not enough. The incomplete snapshot has a higher number, so any answer
from it breaks the rule that a later snapshot has every event of an earlier one.

A restarted gateway asked four random nodes once, and then served whatever it had. It now asks every node for a revision and copies from the newest. It needs
an answer from a node that has read the metastore, or from a queue node. Requiring the first kind would stop ingest after a restart of everything without quorum.
