# Package boundaries

## Roles

The gateway imported the coordinator, worker, engine, catalog and deduplicator, the writer imported the deduplicator, and the
controller imported the compactor, nearly always for messages and clients. These now have packages of their own.

`test/architecture` puts the libraries of each top-level directory in layers, and all servers side by side above them.
`verify` needs the catalog's replica, which shares unexported state with the catalog's server, so it receives one as an argument.

That rule alone left cycles between the directories. The controller and the backups were in `metadata` and need `ingest`, whose writer
needs `metadata`. The compactor and `verify` were in `storage` and need `metadata`. These four are now top-level directories, like
`gateway`, and the test also forbids an import of a top-level directory of a higher layer. Moving what they import (`payload`,
`dedupclient`, `freshness`) down instead would have put the ingest protocols into `metadata`.

## The controller

Twelve periodic loops, the scrub and the dispatcher were methods of one `term`, so each could reach the state of all others.
`term` now only builds them and sets their intervals. Each package declares the interfaces that it calls.

- **Shared parts became packages:** `swap` (one swapper serializes all tasks' swaps), `clustertime` and `health` (formerly `findings`).
- **`quarantine` is a fourth task package.** Replays use compactors and payloads, but share state with neither.
- **Two calls connect tasks,** both function values that `term` sets: retention requests repacks from compaction, and the payload
  collector asks the quarantine for the payloads that its pointers name. A forced compaction waits for the writers, the quarantine
  and then the dispatcher, so that sequence stays in `controller`.
- **`maintenance` is one package of four types** without shared state. Three of them use the same deletion code, and the inventory's
  listings are the input of both repair and the deletion of orphans.
- **Repair's planning is apart from its copying.** `repair_plan.go` (`repairPlan`, formerly `damage`) does no I/O, and
  `repairObject` uses only the object store, so it can become a compactor's job. `repairUnrecorded` and `scrubObjects` still choose and
  copy in one function.
- **`Builder.ReplaceInputs` is in `swap`,** not in `compaction`: it stages entries directly, and the protocol simulation runs it against
  the garbage collector.
- **`held` is `soft-deleted` in these packages.** The documented term, the stored `returns-held` and the CBOR key `IsOutputHeld` stay.

## The metastore

`metadata/metastore` had 8,300 lines and over 30 importers. The planner does no I/O, but depended on 18 packages of etcd to name a segment.

| package | lines without tests | imports etcd |
|---|---|---|
| `packmeta`, and `internal/frame`, which it shares with the change log | 720, 140 | no |
| `clusterview` | 790 | no |
| `metaapi` | 50 | no |
| `metastore/internal/schema` | 380 | yes |
| `metastore/internal/etcdclient` | 950 | yes |
| `metastore/recovery` | 570 | yes |
| `metastore` | 4,740 | yes |

Eleven former importers no longer depend on etcd, among them the planner and the catalog. `test/architecture` lists them, and the five
packages that may import etcd. The packages are not called `entry` and `view`, because local variables have those names throughout.

- **`recovery` is below `metastore`.** Above it, `Client` would have to export its etcd connection. So `Client.Recovery` is a field,
  and what needs a typed store stays in `metastore`: `RecoverTenant` moved to `TenantStore`, and `SwapLogState` needs the controller's term.
- **The stores do not embed the etcd client.** Its methods are exported now, and embedding would let every role run any transaction. Only
  `ReadRevision` and `Close` are passed on. The admin API had converted a `TenantStore` to the recovery store, and now receives one.
- **Halting is in `etcdclient`,** because a watch must halt a store that it finds rolled back before it delivers another event.
- **`clusterview.Builder`** changes the view's private trees, and `metastore` decodes etcd's keys into calls of it.
- **The watcher, its cache and the exchange between peers stay in `metastore`.** They share the cluster binding and the end of cluster
  version 1 with registration and the election, and their users need etcd anyway. A package of their own would export that state.
- **`Client` keeps its other seven stores,** which share the state of the node's registration and of tenant space.

Stored values and messages have no Go type names, and the split renamed no member. The one visible difference is the package name in the text
that `encoding/json` produces for a corrupt value of the wrong JSON type.

Three alternating runs on four cores of a busy machine. The allocation counts are equal, within 2 of 2,105 for `ConfirmClaims`.

| benchmark | before | after |
|---|---|---|
| `ViewGetKey` | 266 to 337 ns | 280 to 345 ns |
| `ViewUpdate/tenant` | 8.6 to 9.5 µs | 7.3 to 9.8 µs |
| `ViewUpdate/partition` | 45 to 59 µs | 41 to 61 µs |
| `ConfirmClaims` | 675 to 768 µs | 562 to 734 µs |

## Varint readers

There were six. `platform/varint.Cursor` now serves the files' footers and chunks, the queue's messages, the catalog's listings and the metastore's values, which all
return zeros after a failure and check once. Two stay. The queue record's reader keeps an offset into one buffer, which its branch-free loop
over whole columns needs. The reader of partial results aborts the query instead, and charges each read to the query's meter.

## The engine

`query/exec` was one package of 42 source files. It is now `vector`, `codec`, `scan`, `sort` and `aggregate` under the executor.
Only the expression evaluator calls a row group through a new interface, once for each expression. `sort` and `aggregate` import
`scan` instead of hiding it too, because a closure that passes through an interface escapes to the heap. The cost is that `vector`
exports its fields.

CPU time per operation (`getrusage`) of the 30 benchmarks in `query/exec`, after the split divided by before, with `GOMAXPROCS=1`
on a loaded machine of 32 cores:

| method | pairs | geometric mean of the medians' ratios | range |
|---|---|---|---|
| Both binaries at once, unpinned | 6 | 0.995 | 0.90 to 1.06 |
| Each pair pinned to one core | 4 | 1.008 | 0.97 to 1.08 |
| Likewise, the four cases above 1.03 alone for 15 s | 3 | 1.008 | 1.00 to 1.02 |

Unpinned runs of one binary differed by 20% and more, so they could not show a small loss. Two processes on one core get the same
interference while they run the same case. Allocation counts of the pinned runs are equal within 0.2%.

## Terms

Seven types were called `record`, and `segment`, `generation` and `epoch` each had two meanings. Each term now has one in identifiers.
Older journal entries use the former names.

| term | meaning | formerly |
|---|---|---|
| record | One element of a queue partition. Other types are qualified: `metastore.StateRecord`, `wal.RecoveredRecord`, `csvRecord` | Also `payload.UploadRequest` and `clocklog.State` |
| segment | The Parquet file of one tenant and table | Also a log file |
| log file | One file of a queue node's WAL | segment |
| owner epoch | Fences the commits of a partition's earlier writers | epoch |
| payload epoch | Fences the deletion of the bulk path's objects | epoch |
| log generation | Distinguishes a partition's records from those that had the same offsets before a loss | generation |
| restore generation | The range of metastore revisions between two restores | generation |
| rejoin check | Keeps a queue replica or a metastore member out of Raft until its disk is known to be current | gate |
| incarnations | The newest known incarnation of each member of a partition | roster |
| verification state | Whether a metastore member's database is verified, or is an unverified copy | witness |
| watermark | One observation of commits and backlogs, from which freshness is computed | cut |
| problems | What the inspection after a restore has found | findings |
| soft-deleted | Removed by retention, with the bytes kept | held |

Stored keys, metrics and the failpoint `disable/rejoin-gate` keep their names. CBOR keys derive from field names, so two renamed fields
have tags: `Witness` in the messages between metastore members, and `Epoch` in `payload.Object`.

## Code for earlier builds

Only pointer version 1 existed solely for builds that were never released, and it is gone. The step from cluster version 1 stays:
a cluster must start on the data directory of 0.1.0, and the same transaction initializes a new cluster and waits for old nodes to stop.
