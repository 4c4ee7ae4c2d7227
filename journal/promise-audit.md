# Promise audit

## Problem

The other tests were written by those who wrote the code, and share its assumptions. This audit was written by a model that
had not read `internal/`, `cmd/` or any other test. Its inputs were the four promises, the API contract, the README, `docs/`
and the binary. The result is `test/promises`, whose package comment has the commands.

The [ninth round](#ninth-round) is the newest. The [eighth](#eighth-round) has the evidence for each promise on one machine. The [fifth](#fifth-round) checked `030490b` with the most procedures. The [sixth](#sixth-round) is one history and a review of two commits, and the [seventh](#seventh-round) covers zones and upgrades on separate machines. The first four followed that rule. The [third](#third-round) checked `16f5c46` and the [fourth](#fourth-round) `dd18e6f`, and each has its own section. The first ended at `375dc21` and gave findings 1 to 13. The second covered what the first
had left out, the upgrade from the release `abff3c7`, and the optimized query engine, and gave findings 14 to 21. **Results outside those sections are for `b3905ca`**
unless a row names another commit or the first round. Checks without a test name were one-off scripts, which are not in the repository.

## Method

`TestHistoryUnderFaults` runs five tenants, one of them over its quota. Clients send requests with and without keys, malformed,
twice at once, again up to 40 s later, with timeouts of 1-15 ms, and large enough for an overflow partition. Some never retry.
Other clients query (whole table and recurring closed ranges, stale, cached), list files, tail and force compactions. Every
attempt is recorded with its start, end and status, and every read with the copies of each request that it saw.

The schedule first removes the metastore's quorum and restarts other roles meanwhile. It then kills, pauses, rolls back, terminates
and empties one node of every role at once, and kills all nodes. With `-promises.duration` it continues with random, overlapping faults.

| choice | reason |
|---|---|
| Count copies per request, and sum each request's item numbers | One `GROUP BY` shows lost, duplicated and partial requests, so the history holds thousands of complete reads |
| Order reads by `stats.snapshot`, not by time | Stale queries and file listings then take part: visible copies must be a non-decreasing function of the snapshot |
| One node per role, chosen by the seed, loses disks | A client cannot see when a member has caught up, and two lost disks are outside the guarantee |
| Wait for visibility before the final forced compaction | The compaction could hide a writer that never resumes by itself |
| Turn off net/http's own retries | They would be attempts that the history lacks |

`TestCheckerDetectsViolations` corrupts a valid history in eight ways, and requires a violation for each.

## The four promises

| promise | evidence | result |
|---|---|---|
| 1. An acknowledged event is in query results and stored files exactly once | History: no read has more copies than the attempts before its end allow. After a compaction none has fewer than were acknowledged. Export, and the listed byte ranges read by DuckDB, equal the last query event by event | Held. A restore broke it on an earlier commit: finding 16. Beyond the limit of lost disks: finding 17 |
| 2. Queries read a committed snapshot; files are whole; a closed range never loses events | History: every request is whole in every read; equal snapshots give equal results; later ones lose nothing; listings agree with queries; snapshots never go back in real time | Held. A restore broke it on an earlier commit: finding 14 |
| 3. An explicit throttle, never a silent drop | History and `TestQuotasHoldForTheWholeCluster`: each 429 has `Retry-After` 1-5 and stores nothing, and each 200 is stored | Held |
| 3. Others keep ingest p99 under 300 ms and freshness under 30 s | `TestIsolation`, beside a throttled tenant, one that sends up to a limit of 500,000 events/s, and 16 scans: ingest p99 32 ms, query p99 60 ms and freshness at most 3.9 s, in one run on an idle 8-core machine | Held. "Never slows anyone" is not checked: the test has no baseline. [refusals.md](refusals.md#short-runs-on-one-busy-vm) reports misses |
| 4. Without quorum nothing acknowledged is lost, and nothing uncommitted is read | History: both gateways acknowledge, one after a restart; plain queries get 503; stale ones are checked as in promise 2 | Held |

## The API contract

| promise | test | result |
|---|---|---|
| Node counts, `cluster.json` always whole, `data_dir` inside `DIR`, restart at the same URL, all nodes end on SIGINT, SIGTERM or the supervisor's death, data survives, several clusters at once, `/readyz` without a key | `TestSupervisor` | Held |
| A stopped node is left alone; an emptied or rolled-back member rejoins; any gateway serves everything | History | Held |
| Errors have a code and a message; 429 and 503 have `Retry-After`; ingest never answers 500; a 4xx stores nothing | History, and every `requireStatus` | Held |
| The message names the line, the position or the limit | `TestIngestRejectsInvalidBodiesWhole`, `TestQueryRequestAndErrors`, `TestIngestLimits` | Held |
| 401 and 403 for every route and scope | `TestCredentialsAndScopes` | Held |
| Tenant IDs, default limits, the byte limit follows the event limit | `TestAdministration` | Held; finding 4 |
| A new key works on every gateway at once | `TestNewKeyWorksOnEveryGatewayAtOnce` | Held |
| Each listed range is one Parquet file of that tenant and table | `TestListedRangesAreParquetFiles` | Held |
| A forced compaction covers everything acknowledged | History | Held for visibility. The tier is not observable |
| Quotas hold for the cluster within 10%; changes act within 5 s | `TestQuotasHoldForTheWholeCluster`, `TestQuotaHoldsUnderFaults` | Held: 239 requests where 240 were due |
| A request larger than the burst is paid off | `TestRequestLargerThanBurst` | Held |
| `query_read_bytes_per_second` | `TestQueryReadRateIsLimited`; a script measured 2.15 MB/s with one client and 2.00 MB/s with eight, at a limit of 2 MB/s | Held |
| `query_concurrency`, memory and time limits, 100,000 rows | `TestQueryLimits` | Held |
| Body forms, encodings, text, CRLF, byte order marks | `TestIngestAcceptsBodyForms`, `TestInterruptedBodyStoresNothing` | Held |
| OTLP, and Loki push | `TestIngestOTLPAndLoki` | Held for JSON |
| Request identity, keyless requests, `require_idempotency_key` | `TestRequestIdentity`, `TestRequireIdempotencyKey`, history | Held |
| The window counts cluster uptime | `TestDeduplicationWindowCountsUptime`, with a window of 20 s | Held |
| Suppressed copies are counted per tenant | `TestSuppressedCopiesAreCounted` | Held; finding 3 |
| Time fields, their order and forms, `_time_raw` | `TestIngestTimeForms` | Held |
| Retention counts from receipt | `TestRetentionCountsFromReceipt` | Held; findings 4 and 8 |
| Flattening, types, big integers, repeated names, invalid UTF-8 | `TestIngestFieldValues` | Held |
| 32 MiB, 100 levels, 10,000 fields and 1,024 bytes, at and past each bound; 50,000 names; bombs of 4 and 64 GiB | `TestIngestLimits`, `TestIngestRejectsInvalidBodiesWhole` | Held |
| `start`, `end`, `stats`, `allow_stale`, `min_snapshot` | `TestSQLDifferencesAndSearch`, `TestQueryRequestAndErrors`, history | Held |
| DuckDB's results, and the bounds of the approximate aggregates | `TestSQLMatchesDuckDB`: 68 statements, and the [search for wrong answers](#search-for-wrong-answers) | Held |
| Mixed kinds, `has_token`, `search`, `SELECT *` | `TestSQLDifferencesAndSearch`, `TestIngestFieldValues` | Held |

## The README and docs

| claim | evidence | result |
|---|---|---|
| No tenant gets another's events, cached results, fields, traces, tail, cursor or dashboards. Neither does a new tenant of the same ID | `TestTenantsAreSeparate` | Held |
| Keys are shown once; basic authentication | `TestCredentialsAndScopes` | Held |
| A revoked key stops on every gateway when the call returns | `TestRevokedKeyStopsOnEveryGatewayAtOnce`, and 40 more revocations | Held |
| So it does on a gateway that missed the revocation and has no metastore | `TestRevokedKeyIsRefusedWithoutQuorum`; also with all query workers frozen or restarted, and for a deleted tenant | Held; finding 2. With frozen members the reply is 503, not 401 |
| Every internal port needs the secret | `TestInternalPortsNeedTheSecret`: internal listeners, S3, etcd's client and peer ports | Held |
| Paging and export return each event once, among equal times and across compactions | `TestPagingReturnsEachEventOnce`, history | Held |
| Tail returns each event once, and a position lasts 45 s | History, `TestTailPositionSurvivesCatalogRestart` | Held; findings 1 and 15 |
| A second `zorvane ingest` stores each event once, and keeps equal lines and files | `TestIngestCommandStoresEachLineOnce`, `TestIngestCommandResumes…` | Held; findings 9 to 11 |
| It tells a copy of a file from a rotated one | `TestIngestCommandDistinguishesCopyFromRotation`, and 12 sequences of replaced files, with 31 and 32 distinct lines among them | Held |
| Cached results and background scans change no answer | `TestRefreshedPanelMatchesEvents`, and the search below | Held |
| A restore loses no acknowledged event, and retries stay deduplicated | 27 restores under load, with a count and a tail polled throughout. In 22, writers or catalogs were left running or frozen. The others: plain, no controller, an object store down, an emptied queue disk, a rollback. 19,693 requests were each stored once, and no count went back | Held; findings 14 to 16 |
| A rollback of every metastore disk halts the cluster | With the other nodes restarted, and on `5b894db` with them running | Held |
| A revocation survives a restore | One run on `5b894db` | Held |
| The release's data opens whole | The release wrote compacted files, packs, uncommitted queue records, claims, a dashboard, a paging cursor and an ingest checkpoint, and was killed. All 1,105 statements of the search had their answers, every retry was dropped, and `verify --depth decode` passed | Held |
| The release's backup can be restored | One run. It has no change log, and both commands say so | Held |
| A rolling upgrade from the release, which is not promised | 20 nodes in turn, under load and queries | No error, loss or duplicate. It is [no longer possible](rpc.md#one-transport) |
| Nodes can be drained, added and removed | On `fb5908e`, under load: a queue node, writer, deduplicator, catalog, query worker, metastore member and object store, then a restore | Held; findings 18 and 19 |
| A full queue answers `queue_full` and recovers | At `--max-data-bytes`, with all queue nodes killed while full | Held |
| Full disks lose nothing | The history of seed 11, with the disks of all five machines full for 77 s | Held; finding 20 |
| Two rolled-back queue disks lose at most uncommitted events | On `04916bd`: two, then all three disks, by 12 s, with everything committed | Nothing was lost; finding 17 |
| An omitted `retention` keeps the longer one for stored events | The tenant shows `earlier_retention` | The expiry itself was not observed |
| A gateway that does not know a key and has no metastore answers 503, not 401 | One manual run in the first round | Held |
| A dev cluster that loses all three metastore disks does not start again empty | One manual run in the first round | Held |
| One corrupt copy is masked; two give `corrupt_file`; `verify` reports both | One manual run in the first round | Held |
| Pruning never changes a result | First round: 227 predicates over 200,000 events, in `WHERE` and in `CASE`, before and after compaction | Held |
| An export can be ingested again unchanged | One manual run in the first round | Held |

Not checked here: speed and cost figures, OTLP and Loki in protobuf, gRPC, TLS of the public API, `weight`, an external S3 or etcd,
`--accept-data-loss`, `update-database`, a full metastore, quarantine, skewed clocks, metrics and the web UI.

## Search for wrong answers

No answer was wrong, on `b3905ca` or on the earlier commits that were tried while the engine, the encoding and the caches changed.

| data | reference | checks | states |
|---|---|---|---|
| 260,000 events with absent fields, mixed kinds, Unicode, empty and 300 kB strings, rare tokens, IDs and late times | DuckDB 1.5.1 for 800 generated statements. The release for 305 that may use mixed kinds, `search` or sketches, so an error of both builds would pass | 1,105 | Writers' files, the minute tier and the final tier; a half or a third of them also cached and cold |
| 32 columns of one value shape each, with outliers, in tables of 1 to 70,000 events | A model: export, groups, sorts, bounds and lookups | 2,650 | Before and after compaction |
| 4 million events, with up to 1.5 million distinct keys | DuckDB: large groupings, distinct counts, medians and deep offsets | 15 | The same, each also cached |
| Panels over moving ranges, during ingest and compaction, beside a tenant with the same statements | A model | 5,184 | 3,866 used cached results |
| The same for one tenant with 3.8 million events | A model | 540 | 474 used cached results; 326 background scans ran |

## Findings

Findings 1 to 3, 7, 9 to 11 and the reset in 4 were reproduced. The others come from reading the docs and `deploy/`.
The checks for 1, 2, 9 and 10 were added with their fixes. Findings 14 to 21 were all observed.

| | finding | state |
|---|---|---|
| 1 | After a catalog restart, tail positions that were 1.5 to 26 s old got `tail_position_expired`. It is an explicit error, not a gap | Fixed: a starting catalog replays etcd's history. The history check also passed once without the fix, so `TestTailPositionSurvivesCatalogRestart` was added |
| 2 | A gateway that missed a revocation and cannot reach the metastore answers `allow_stale` queries and exports for the revoked key, with no time limit | Fixed: nodes copy a revocation from each other. The key works only where every reachable node missed it |
| 3 | No API showed the count of suppressed copies | Fixed: `duplicate_requests` |
| 4 | A `PUT` of a tenant that omits `retention`, even with an empty body, resets it to 30 days, so older events expire | Fixed: stored events keep the longer retention |
| 5 | A restore loses the events that were committed after the backup, and `resume-gc` then deletes their intact files | Fixed by the change log |
| 6 | Repair was documented to copy an object without verifying it, and nothing scrubs | Repair verifies its source, and the controller scrubs |
| 7 | Catalogs that restarted without quorum answered nothing, so `/readyz` was 503 on gateways that could ingest | Fixed while one member is reachable |
| 8 | If the clocks of the metastore and the controller jump ahead together, events expire early | Fixed: expiry advances at most 65/64 as fast as monotonic time |
| 9 | `zorvane ingest` stores earlier lines of a growing file again if its last line was incomplete in the run before | Fixed: that line is a request of its own |
| 10 | Its checkpoint belongs to the API key, so a grown file is stored again after a key rotation | Fixed: it belongs to the tenant |
| 11 | It skips the first lines of a rotated file if they equal the whole earlier file | Fixed: a new inode is a new file, unless its contents show it to be a copy |
| 12 | The example Collector configuration has an in-memory queue that drops records when it is full | Changed to block; not tested with a full queue |
| 13 | The example deployment keeps `ZORVANE_BOOTSTRAP` until an operator removes it | Changed to a file that a reboot removes; not run under systemd |
| 14 | Just after a restore, a query at a newer snapshot had fewer events than an earlier one, such as 4,240 after 4,320, in 3 of 14 restores on `a1a2a86`. The change log lacked the last commits | Fixed in `198f59c`: queries get 503 until those commits are repeated |
| 15 | A tail position from before such a restore returned those 80 events twice | Fixed in `198f59c`: it expires |
| 16 | **Acknowledged events were lost** when writers were left running through a restore, against its first step, in 1 of 3 such restores. After `finish-restore` had reported no loss, a partition was trimmed to offset 1,047, with 1,042 committed. Queries then got 503 indefinitely | Fixed in `ed9eb12`: a trim is compared with the stored position. It did not recur in 22 such restores |
| 17 | After all three queue disks were rolled back, 360 of 600 retried requests were stored twice, because their claims were gone. The docs named only the loss of events | Beyond the guarantee, and now documented. Two rolled-back disks gave no duplicate in one run |
| 18 | Draining a queue node took 280 s with a window of 150 s. The docs said one window, and omitted the margin | Docs corrected |
| 19 | `zorvane node remove` gave `node_is_live` 6 s after `remove-member`, when the member had exited. `zorvane status` fails until it is repeated | Fixed: `remove-member` ends the session |
| 20 | A metastore member whose disk is full exits with etcd's `panic: failed to commit tx`. It rejoined when started again with free space | Documented |
| 21 | `GET /v1/dashboards` gave no reply within 8 s while all metastore members were frozen | Fixed: 503 after 3 s |
| 22 | **A wrong answer by the API contract** on `b912472`: `sum` and `avg` counted a stored `true` as 1, so a sum was 5.5, not 4.5. The change was deliberate, but the contract says that they skip what is not a number | Fixed by `480160f`. `TestSQLDifferencesAndSearch` caught it unchanged |
| 23 | With two metastore members frozen and one answering, `GET /v1/dashboards` gave 503 in 4 of 6 calls | Fixed by `d1dd40c`: 12 of 12 calls then got the stale list |
| 24 | Three runs of `download-backup` for one backup and revision gave three different files. Members that started from them waited, and logged why. The steps did not say to copy one file | Docs corrected |
| 25 | The page on tail promised 45 s without naming the restore, which expires every position | Docs corrected |
| 26 | `zorvane ingest` refuses a rotated log as edited if it shares much with a short predecessor: a banner of 40 lines out of 60, or the same 50 distinct lines | Within the documented thresholds, and explicit. Not changed |

## Wrong guesses

- The first tail check accepted any `tail_position_expired`, and passed. Finding 1 appeared only when it measured the position's age.
- Three expectations were not promised anywhere, and were replaced: the order of the values when an unusable `_time` meets a field
  `_time_raw`, which error a query gets when it exceeds two limits, and that a query on 1 MB strings reaches its timeout before its memory limit.
- The first seven differences from DuckDB were DuckDB's own errors, `Invalid unicode` in `ORDER BY message DESC` with a `LIMIT`. The release is the reference for such statements.
- `approx_count_distinct` gave 3,498 where the release gave 3,506. Both are estimates, so statements with sketches are compared within 3.5%.
- Three plain restores, checked only at their end, all passed. Findings 14 and 15 needed readers during the restore, and finding 16 a procedure that was not followed.

## Runs

"No answer" is a timeout or a broken connection. The 8-core AMD EPYC virtual machines ran nothing else. The real cluster had five 2-core machines and a
sixth for the clients, with TLS between nodes. Three ran a metastore member, a queue node and an object store, and two every other role.

| commit | machines | seed | duration | requests | no answer | 429 | 503 | reads | violations |
|---|---|---|---|---|---|---|---|---|---|
| First round | Shared 32-core | 1 | 73 s | 3,435 | 534 | 604 | 67 | 412 | Finding 1 only |
| First round | The same, `hostile` object store | 2 | 319 s | 18,859 | 1,212 | 3,756 | 113 | 3,991 | Finding 1 only |
| First round | The same, compaction every 5 s, flush every 0.5 s, window of 2 minutes | 3 | 501 s | 28,647 | 3,103 | 5,461 | 191 | 6,173 | Finding 1 only |
| `375dc21` | Five real machines | 4 | 250 s | 13,533 | | | | 2,766 | None |
| `5b894db` | Real cluster: power loss of all, a partition, full disks | 11 | 190 s | 10,947 | 832 | 2,328 | 570 | 2,569 | None |
| `6054e41` | 8-core, `-promises.timing` | 5 | 635 s | 37,953 | 3,274 | 7,359 | 145 | 8,001 | None |
| `6054e41` | Real cluster | 6 | 435 s | 23,358 | 2,271 | 4,888 | 2,294 | 5,117 | None |
| `b3905ca` | 8-core, with all other tests of the package, which passed | 1 | 72 s | 3,676 | 496 | 690 | 76 | 457 | None |
| `b3905ca` | 8-core, `-promises.timing` | 7 | 627 s | 38,199 | 3,577 | 7,481 | 157 | 8,239 | None |
| `b3905ca` | Real cluster | 8 | 373 s | 19,239 | 2,021 | 3,996 | 2,278 | 4,151 | None |

Seeds 2 and 3 ran before the workload had overflow requests. Seeds 6 and 8 each had these faults, and `verify --depth decode` passed afterwards:

- a power loss, which drops unsynced writes, of a stateful machine, of a stateless one, and of all five;
- a two-way and a one-way partition of one stateful and one stateless machine from the rest, for 25 s each;
- the three stateful machines cut from each other for 15 s, and one of them from both stateless ones for 25 s;
- a paused machine of each kind, for 15 to 20 s;
- an emptied queue and metastore disk on one machine.

On the real cluster the check compares queries, listings, tail and export, and does not read the stored files with DuckDB.

## Third round

The WAL, the snapshot read, the commits of overflow partitions and the query engine had changed. The history had 6 to 13 reads a second, too few to
catch a brief regression of the snapshot, and no tenant that stayed on overflow partitions. So it gained three options, which are off by default:

| flag | adds |
|---|---|
| `-promises.snapshot-clients` | Closed-loop queries of empty tenants, alternating between gateways, about 1,000 a second with 8 clients |
| `-promises.spike-clients` | Two tenants that send requests of 4,000 events in bursts of 20 s. They are checked by queries and listings, not by tail, export or DuckDB |
| `-promises.rapid-roles` | Pauses of 10 ms to 2.6 s, overlapping with kills, emptied disks and rollbacks, in the named roles |

### Runs

| schedule | machines | load and faults |
|---|---|---|
| Package | One, with 8 cores | All 39 tests, with `-promises.timing` |
| Snapshots | The same | 8 snapshot clients, a flush every 100 ms, and rapid faults of metastore members and catalogs |
| Spike | The same | 6 spike clients, `--overflow-rate-mib 8`, a queue cache of 16 MiB so that leaders read the disk, and rapid faults of queue nodes, writers and deduplicators |
| Mixed | The same | 4 clients of each kind, default flags, and the standard faults of all roles |
| Cluster | Three stateful ones with 2 cores, two stateless with 4, and the clients' | 8 snapshot and 2 spike clients. For about half of the run, every 4 s one process is paused, killed, terminated or loses its disk |

Events are those sent, with the malformed and throttled ones. Queries are those that succeeded and were not stale.

| commit | schedule | seed | duration | events | queries | further faults | violations |
|---|---|---|---|---|---|---|---|
| `16f5c46` | Package | 33 | 79 s | 206,545 | 410 | | None; every test passed |
| `16f5c46` | Snapshots | 41 | 318 s | 934,489 | 321,456 | | None |
| `16f5c46` | Spike | 42 | 259 s | 39,322,672 | 3,621 | | None |
| `16f5c46` | Mixed | 43 | 319 s | 30,254,643 | 195,019 | | None |
| `16f5c46` | Cluster | 44 | 497 s | 24,589,693 | 267,591 | Three restores, two with writers and catalogs left running | **The test failed**, only because the first restore expired the five tail positions: finding 25 |
| `16f5c46` | Cluster | 45 | 202 s | 8,263,700 | 98,918 | A machine paused for 13 s; power loss of all five, after which one had an empty disk | None |
| `3796eef` | Package | 33 | 492 s | 212,343 | 580 | An unplanned full disk | **Several tests timed out**: see below |
| `3796eef` | Spike, mixed | 35, 36 | 703 s | 86,675,782 | 215,472 | | None |
| `3796eef` | Cluster | 37 | 620 s | 29,082,732 | 283,692 | Power loss of a stateful and a stateless machine together | None |
| `d1dd40c` | Cluster | 32 | 317 s | 12,402,756 | 116,102 | A restore, which finding 24 delayed by two minutes | None; tail positions expired |
| `480160f` | Package, snapshots twice, spike, mixed | 29, 27, 28, 30, 31 | 1,470 s | 75,483,242 | 800,915 | | None |
| `480160f` | Cluster | 26 | 560 s | 25,030,087 | 158,692 | One stateful machine with 6-16 ms of delay, one with 600 IOPS, one paused; power loss of all three | None |
| `b912472` | Package, snapshots, spike, mixed | 21 to 24 | 916 s | 63,351,254 | 420,728 | | Finding 22 only |
| `b912472` | Cluster | 25 | 499 s | 19,796,660 | 240,709 | Power loss of all stateful machines for a minute, and of single ones; an emptied disk; a pause | None |

`verify --depth decode` passed after seeds 25, 44 and 45. The disk was full in the first run of seed 33 because 12 GB of an earlier run had been kept.
The object stores answered 507, so acknowledged events did not become visible. The history had no violation, but the cluster was not started again with free
space, so that run does not show that they survived. It also kept seed 34 from starting. The package needs those 12 GB, because it deletes its clusters only at exit.

### Claims

All on `16f5c46`. The rows of the earlier sections that name a test held again, in the run of the package.

| claim | evidence | result |
|---|---|---|
| Snapshots never go back, although catalogs read the members' local state | 887,015 queries in the six runs | Held |
| Exactly once, with overflow partitions that commit apart and a WAL with direct I/O | The same runs | Held |
| Others keep ingest p99 under 300 ms and freshness under 30 s | `TestIsolation`, one run: 34 ms, and at most 4.0 s | Held |
| The release's data opens whole after an unclean stop | Every process was killed under load, with the writers frozen for the last 4 s. All 3,593 requests were sent again, and 895,491 events were each stored once. A dashboard, a paging cursor and an ingest checkpoint carried over, and `verify` passed | Held |
| A corrupt WAL is never returned | 5 to 10 flipped bits in one node's files with 100,000 uncommitted events, three times, twice with all three nodes killed. The bits may have missed live records | Held |
| The scrub replaces a corrupt copy | A flipped bit in each copy in turn, with an interval of 20 s | Held |
| A missing copy of a backup causes a new backup | After 15 s, with an interval of 120 s | Held |
| Dashboards are read from any member that answers | Each pair of members frozen | Held; finding 23 |
| `zorvane ingest` refuses an edited file | 15 edits and rotations, each in place and with a new inode | Held; finding 26 |
| Aggregates of mixed kinds; cached token filters, also between tenants; `lower(x) LIKE`; deep offsets; exports around the page size | 730 checks on 300,000 events, before and after compaction. The reference is a model, or for `LIKE` the statement without its shortcut | Held; finding 22 |
| The faster operators change no answer | 1,000 generated statements against the release, with mixed kinds and 3,000 field names, and 1,000 others on `480160f` | No difference |
| Input past a limit is refused | Statement size, nesting, terms, columns, regular expressions, strings, rows, memory, headers, flattened size, dashboards | Held. The slowest refusal in earlier runs was the memory limit, after 3 and 11 s, and that worker peaked at 3.8 GB with a limit of 2 GiB for the query |
| The commands of the README and docs work on a clean checkout | The README's but the full test suite, most of `cli.md`, `verify`, five forms of `bench` at small sizes, `scripts/release.sh` and the restore | Held; finding 24 |

Not checked in this round: network partitions, and so the 503 of a gateway that is cut off; the alert for a rolled-back queue; pruning of backups while an endpoint
is down; a corrupt entry that only one queue member has; the internal ports' upgraded connections beyond a 401 for the request; the systemd example; and the
docs' commands that run benchmarks, scale tools or other test packages. Nothing shows that the snapshot clients would catch a broken read, beyond `TestCheckerDetectsViolations`.
The earlier list of what was not checked still applies.

## Guards, code and docs

A model that had read the code did these three checks on `c301838`, with one-off scripts. The cluster was `zorvane dev` with default flags, in a network
namespace of its own, on 12 busy cores of a 32-core virtual machine.

### Guards

Each server's data segment was capped at 12 GB, and each request at 60 s.

| guard | what was tried | result |
|---|---|---|
| One tenant's key and another's data | Tenants `a`, `a-1`, `a_1` and `a1` sent marked events with equal `Idempotency-Key`s. Each made the same 13 reads (queries, `EXPLAIN`, fields, values, trace, export, tail, dashboards, usage, identity) on both gateways: before compaction, after it, and after `a` was deleted and created again | 312 replies, none with another tenant's or incarnation's mark. All 240 that should have the tenant's own mark had it |
| Cursors and dashboards | A paging and a tail cursor with another tenant's key and with the next incarnation's; an edited cursor; another statement. Another tenant's dashboard ID in `GET` and `DELETE` | 400 `invalid_cursor`; 404 |
| Credentials | An API key at `/admin`, the admin token at `/v1/query`, each missing scope, and a revocation through another tenant's path | 403, 401, 403, 404 |
| A revoked key | 18 requests on both gateways, and a connection that was already open | All 401. An upload that had begun was stored: finding 28 |
| Internal listeners | All 21, with no credential, an API key, the admin token and the metrics token: metrics, profiles, two procedures and two streams, each with the upgrade header | 483 times 401, and 200 only for the metrics token at `/metrics` |
| Other ports | Four unsigned S3 requests, one for an existing pack. The nine ports of the metastore's members, without a client certificate and without TLS | 403; no connection got an answer |
| Input at and past each limit | 63 requests: body sizes, 1 GiB of gzip at four endpoints, nesting, fields, names, headers, statements, rows, memory, dashboards, tenant IDs and limits. One more for `query_timeout` | All but one had the documented status: finding 27. The slowest took 3.4 s (memory limit), and all but three took under 1 s. Peak resident memory was 0.5 GB for a gateway, and 4.3 GB for a worker with a query limit of 2 GiB |
| Operators' mistakes | A second `zorvane dev` or queue node on one directory, a short or wrong secret, an empty admin token, a drain below three queue nodes, removal of a live node, `tenant delete` without confirmation, zero and negative intervals, a repeated node name | Refused with the reason, except findings 29 and 30 |

No default among the docs' warnings was found to lose, duplicate or leak data, beyond the limits that [guarantees.md](../docs/guarantees.md) states. The options that can
(`--accept-data-loss`, `--stop-at-gap`, `--again`, `--bootstrap`, `--backup-interval 0`) are all off by default.

| | finding | state |
|---|---|---|
| 27 | **A wrong answer.** An export with `"where": "i=2) OR (i=1"` and a `search` was accepted, and returned an event of the same tenant that did not match the search. Tail, fields and values build their statement in the same way | Fixed: 400 `invalid_sql` |
| 28 | An ingest request whose headers arrived before a revocation is stored after it | Documented. It can last the 2 minutes that a body may take |
| 29 | A catalog started with `--deduplication-window 0s` and a negative `--garbage-grace-period` | Fixed: its flags have minimums |
| 30 | A second process with a live node's name takes over its registration. After that process has ended, the first stays down until it is restarted, although its `/readyz` is 200. `zorvane status` reports it | Documented, not fixed. Revoking the earlier lease would make the first register again, but two running processes would then take turns under one name |
| 31 | `scale load-files` waits without output while a catalog runs, which only its `--help` said | Docs corrected |

### Code

`rpc`, `catalog`, most of `metastore` and `compactor`, and `cmd/` were read. The whole repository was searched for repeated runs of six lines,
for unreachable functions (`golang.org/x/tools/cmd/deadcode`), and for names that occur only once outside tests.

| subject | found | change |
|---|---|---|
| Repeated code | 154 pairs, nearly all import blocks, declarations or field switches of the same shape | Reading found two more: `catalog` and `backup` each had a call that follows the controller, and `verify` opened its clients with a copy of `metastore-admin`'s code. Each is now written once. Two varint readers of 8 lines stay, since their formats and errors differ |
| Dead code | No function is unreachable with the tests included. `Watcher.WaitForView` had only a test as its caller, and three methods of the API client none | The first was removed |
| Size | No file outside tests has 470 lines, and no directories import each other | In `metastore`, seven files were split off by job, and its package comment lists the layers. The type `snapshot` became `readSet`, because a snapshot is something else everywhere in the docs |
| Two mechanisms for one job | Calls had [two transports](rpc.md#one-transport), and merges [two queues](compaction.md#how-many-cores-a-compactor-uses) | One each |

The pack format (`pack.go`, `entry_codec.go`, `item_set.go`) needs no etcd and could be a package of its own. It stayed, because most roles name its types.

### Docs

A script checked every relative link and anchor, and that each flag, snake-case name, test and path in the README and `docs/` exists. It found no mistake. The API's table of errors
lacked five codes, and `cli.md` lacked `node drain --force`. A flag table, an alert table and the protocols' speeds stood twice.

| commands, on a clean clone | result |
|---|---|
| The README's, except the test suite; those of `cli.md` and `query-api.md`; the example of `sql.md`; `verify` and `credentials` | Work as written |
| `bench` at small sizes: plain, a shape, `--peer-url`, `--url` with `--json`, three `--queries`, and `in-quota` | Work, and every check passed |
| `scale merge`, `plot`, `load-claims` and `load-files` | Work; finding 31 |
| `metastore-admin`, except `remove-member`. A restore from `update-database`, after all three members' disks were emptied | `no acknowledged event was lost`; the count was right and `verify` passed |
| The upgrade: the release's cluster was stopped during a `zorvane ingest` of 10,000 events, and this build started on its directory | Each event was stored once |
| The parsers', segment and panel benchmarks and the queue's simulation, with small counts; `DataOfEachRelease`; `-update`; `scripts/release.sh` | Work |

Not run: systemd and the three-machine examples, the agents' configurations, the web UI's checks, the whole test suite, the fault suites, the other scenarios,
and the benchmarks of the queue, `TargetScale`, `ThreeMillion` and `ColdBillion`.

## Fourth round

This round checked `dd18e6f`. Since the third, the transport between nodes, the batching of appends, the cached view, the object store's writes and many operators
had changed. The third round had no network partition, and no round had measured quiet tenants during faults. **No run had a violation**, and none was repeated.

### Runs

The runs used one 8-core virtual machine on a shared host, or a cluster like the third round's: three stateful machines with 2 cores, two stateless with 4, and the clients'.
In the runs marked with *, a one-off driver ran beside the history. It is not in the repository.

| its clients | load | check |
|---|---|---|
| A tenant over its quota of 10,000 events/s | 12 clients that ignore `Retry-After`, with 5,000 events per request | Each 200 is stored once, and each 429 not at all |
| A scanner | 6 uncached scans of 2 million events with `md5` and a regular expression | Every result is the same |
| Six quiet tenants | 10 requests/s each, open loop. After an error or 200 ms they try the other gateway, and prefer it for a second | Exactly once; latency with retries; freshness |
| An administrator | Creates about one key a second and revokes half of them. Each gateway is probed with both kinds | A valid key never gets 401, and one with a confirmed revocation never 200 |

| schedule | seed | duration | events | queries | further faults |
|---|---|---|---|---|---|
| Mixed*, with 2 clients of each kind | 51 | 216 s | 10,502,138 | 44,764 | |
| Package: all 39 tests passed | 52 | 72 s | 166,595 | 437 | |
| Spike | 53 | 192 s | 29,044,048 | 2,757 | |
| Snapshots | 54 | 160 s | 455,315 | 149,224 | |
| `zorvane dev`*, through one gateway | 55 | 185 s | 5,089,644 | 13,290 | Four power losses, one of them about 3 s after the restart |
| Cluster* | 56 | 565 s | 11,984,296 | 59,973 | 14 partitions of 7 to 35 s, six of them one-way |
| Cluster* | 57 | 562 s | 22,548,736 | 95,870 | Power loss of a machine of each kind; of two stateful ones while the third was cut off; and twice of all five, once at 400 IOPS and once with the metastore started 22 s late. Then 55 process faults, emptied disks among them, with two partitions |
| Cluster* | 58 | 315 s | 10,971,483 | 42,437 | Two one-way partitions, a two-way one of 85 s, and a pause of a machine of each kind |

The partitions cut off one machine of either kind, one of each together, the stateful machines from each other, the stateless ones from each other, and one stateful machine from only
the stateless ones or from one peer. Four followed each other without healing. Clients always reached both gateways. `verify --depth decode` passed after seeds 55, 57 and 58.

### Promises

| promise | evidence | result |
|---|---|---|
| 1. Exactly once | The eight histories, with 90.8 million events, and 99,506 requests of quiet tenants. DuckDB read the stored files in seeds 51 to 54 | Held |
| 2. Committed snapshots | 408,752 queries, with the listings and stale queries between them | Held |
| 3. An explicit throttle | 284,671 replies of 429 stored nothing, and 3,387 of 200 were each stored once. The mean rate of each run was 9,765 to 10,685 events/s | Held; finding 33 |
| 3. Others keep ingest p99 under 300 ms and freshness under 30 s | `TestIsolation`: 19 ms and at most 4.4 s. The table below, for faults | Held with one fault at a time. "Never slows anyone" was again not checked |
| 4. No metadata quorum | The schedule's loss of quorum in seeds 51 and 52. In seed 57 both gateways restarted after a power loss with no metastore member running, and acknowledged requests | Held |

The quiet tenants' worst 10 s on the cluster, beside the noisy tenants and the history's spikes. A window has about 600 requests.

| fault | ingest p99 | freshness |
|---|---|---|
| None | 81 ms | 3.9 s |
| One stateful machine cut off, paused or without power | 99 ms | 9.2 s |
| One stateless machine, or one of each kind cut off together | 231 ms, of which the client waits 200 before it fails over | 11.7 s |
| A different pair cut off every 7 s | 2.8 s | 31 s |
| No queue quorum: the stateful machines cut from each other for 15 s, or one cut off while another's queue node restarts | 18.6 s, after replies of 503 | 30 s |

The last two rows are beyond the targets, which are for one failed node. Between the outages of seed 55, where all roles share 8 cores and one disk, the p99 reached 232 ms.

### Claims that were new or changed

| claim | evidence | result |
|---|---|---|
| A cut-off gateway answers ingest with 503 after about 0.5 s, and then at once | Two-way and one-way: 0.32 to 0.41 s, then about 5 ms | Held; finding 34 |
| Records are about 7 s late if a writer cannot reach their queue node | Freshness of 7.2 to 9.2 s in three such partitions, against 3.6 s | Held |
| New and revoked keys, now that the cached view is two files | 649 valid and 571 revoked keys, through every fault of the runs with *. 22 more revocations were reported as unconfirmed, and not probed | Held |
| A `where` needs balanced parentheses | Four unbalanced predicates at export, tail, fields and values: 400. Parentheses in strings and comments are accepted | Held |
| `contains` on arrays; an array cast to a string; the rewritten regular expressions, time functions, `IS NULL`, token filters and `SELECT *` cutoff | 264 statements against DuckDB and about 440 checks against a model, on 60,000 events with long and non-ASCII text, before and after compaction | No difference |
| The faster operators change no answer | 1,000 generated statements against the release | No difference |
| The upgrade: stop all nodes and replace the binary | The release was killed under load. After all 3,178 requests were sent again, 778,869 events were each stored once. A dashboard, a cursor and a checkpoint carried over, and `verify` passed | Held |
| `snapshot_too_old`; `node drain` refuses to leave too few nodes | One call each | Held |
| A catalog refuses flags below their minimum | Three flags, on `6839c8c` | Held |
| Calls between releases fail with a clear error | One node of the release for each of five roles, in a cluster of `6839c8c` | Finding 32 |

| | finding | state |
|---|---|---|
| 32 | The docs said that `zorvane status` shows the error between releases. It did for a gateway of the release. A query worker, catalog, writer or deduplicator showed as ready | Docs corrected |
| 33 | While the two gateways could not reach each other, the tenant over its quota was admitted 19,750 events/s, twice the quota. The API contract says within 10% | [Documented](../docs/tenants.md#quotas), not fixed |
| 34 | A query or tail call on a cut-off gateway waits 5 to 9 s for its 503 for as long as the partition lasts. Only ingest learns to fail at once | Not fixed. No answer was wrong |
| 35 | Four of five tail positions expired in seed 58, so those tails were not compared. Each was over 45 s old, and the error was explicit | Within the promise |

Finding 34 probably caused 35. The history's clients keep sending half of their calls to the cut-off gateway, so each read client had a reply only about every 6 s, and a page of
1,000 events at that interval is less than three of those tenants sent. That does not explain the throttled tenant, and the history does not record tail calls. When the partition was repeated without load, six tails
on the majority's gateway never waited over 1.2 s, and one on the other gateway resumed after 86 s. All seven returned each event once.

Not checked in this round: restores, full disks, corrupt entries and the halt that they can cause, partitions between clients and gateways or between the processes of one machine, packet loss,
the command-line client's failover, the timings of urgent appends and of the compactor's ramp, and any load near the peak. The one-off driver has no test that it detects a violation.

## Fifth round

This round checked `030490b`, after a first pass on `d02e06d` had given findings 36 to 44. Its model had written none of the product. Unlike earlier rounds, it read the code
and wrote those fixes, which no other model has reviewed. **No run on `030490b` lost or duplicated an event within the guarantees.** Two runs failed for other reasons: findings 45 and 46.

The history now has tenants on the bulk path and with event IDs, whose every attempt has another body. Each query must contain what its `lag_seconds` or `wait_for_ingest` claims,
and a quarter join two scans of one table. Beside it ran 55 one-off scripts, which are not in the repository. Most follow a documented procedure with a mistake, while three tenants
(inline, bulk, event IDs) send, retry and check every answer. They end with a compaction, `status` and `verify --depth decode`.

| history | seed | events | queries | result |
|---|---|---|---|---|
| Mixed, with the whole package | 61 | 242,172 | 515 | Passed |
| Four losses of a zone | 62 | 302,905 | 1,073 | No wrong answer, but it ended at finding 45, before its final check |
| Spike, hostile store, rapid faults | 63 | 11,046,327 | 1,927 | Passed |
| Snapshots, rapid faults of the metastore and catalogs | 64 | 462,049 | 45,098 | Passed |
| Six two-core virtual machines in three zones, with TLS. One zone lost all of its outgoing packets for 3.5 minutes | 65 | 634,787 | 8,433 | Passed, with `lag_seconds` under 5. Three tail positions expired. `verify` passed after a later power loss of another zone, without load |

| promise | evidence on `030490b` | result |
|---|---|---|
| 1. Exactly once | The histories, and DuckDB on the stored files of seeds 61, 63 and 64 | Held |
| 2. Committed snapshots, also for joins | The histories; stale queries and cursors after a restore | Held |
| 3. An explicit throttle | Each 429 of the histories had `Retry-After` and stored nothing | Held |
| 3. Other tenants' latency and freshness | Not measured in this round; see [docs/tenants.md](../docs/tenants.md#when-the-cluster-is-busy) | Finding 33 remains |
| 4. No metadata quorum | Seed 61, and the restores below | Held |
| The API contract | The tests of [its table](#the-api-contract), except those of timing | Held |
| `lag_seconds`, `wait_for_ingest` | 5,094 and 734 queries of seeds 61 to 64. Two of six queue nodes dead for 95 s | Held |
| Event IDs and claims survive moves | 150 s of drains while catalogs, deduplicators, writers and gateways were paused and killed | Held |
| A restore loses nothing, or refuses | During drains, with a dead zone, twice, from a stale file, a surviving disk or the previous release's backup, beside the running cluster, and with the old members returning | Held |
| What is acknowledged after a recovery is stored | All queue disks emptied or rolled back, also with the metastore's; the bucket alone; `--accept-data-loss` left on | Held |
| `check-stop`, `/readyz` and `status` can be trusted | Each stateful node emptied as soon as they allowed it; swapped disks; a replaced process that returns | Held |
| Evicted voters return safely | With old or empty disks, around their eviction, and as a majority of the old membership | Held |
| Nodes can be added and removed | Queue nodes, members and stores, in right and wrong orders; new zones; a new secret | Held |
| Upgrades | From `cda77a7`, with nodes left behind and a step back; rolling, with a frozen old writer and seven old nodes after the raise | Held |
| A lowered retention can be undone | Across a compaction, a restore and a restart of the catalogs | Held |
| No corrupt object is committed | SeaweedFS 4.18 behind a proxy that flips a bit in 30% of uploads | Held |
| An old gateway disk accepts no deleted key; replies are bounded | One run each; 100 exports at 200 KB/s | Held |

| | finding | state |
|---|---|---|
| 36 | **Loss.** Queue nodes that were given another cluster's `--metastore` deleted all of their partitions | Fixed: the disk names its cluster |
| 37 | **Loss.** A writer or gateway with another store under the same name was ready, and stored acknowledged events there | Fixed: a catalog must find the node's test object |
| 38 | **Loss.** A writer with one of three endpoints made one copy, and `check-stop` permitted the loss of that store | Fixed likewise |
| 39 | **Loss.** One URL under two names put both copies on one disk | Fixed, unless the catalogs have two host names for one store |
| 40 | The procedure for object stores omitted the gateways. After two removals, 212 requests were quarantined | Fixed: uploads follow the catalogs' endpoints |
| 41 | Hedges left 1 of 269 objects in a single zone under the hostile profile | Fixed: an upload waits up to 3 s for a second zone, unless its stores keep failing |
| 42 | A controller with another bucket left a gap in the change log, and a restore after its correction failed | Fixed: each new controller checks the log |
| 43 | A writer took a queue node's name, and `status` reported no problem | Fixed: it exits |
| 44 | A second `--bootstrap` did not halt once every partition had been replaced, and gateways answered 401 | Fixed, except for finding 46 |
| 45 | Zone a was frozen 9 s after zone c had returned empty, once `status` exited with 0. New events stayed invisible for 226 s, until the run ended. `lag_seconds` said so | Fixed. A repetition had partitions with two members in one zone, which was only a warning of `status`: see [zones.md](zones.md#a-zone-fails-just-after-another-has-returned) |
| 46 | After a second `--bootstrap`, two requests got 401 before a queue node had halted the store. An agent would drop such a request | Fixed. An unknown key gets 503 while the store has no partition, or is older than the gateway's saved view |

Not checked: an external etcd, skewed clocks, full disks, the PostgreSQL protocol, the web UI, and any load near the peak. The scripted procedures ran only on one machine.

## Sixth round

**This round is incomplete.** It ran one history, on `c96004c`, and read two commits. Its model had written none of the product. No later commit was checked.

The history is seed 71 of `-promises.queue-quorums`, on one machine: 60 faults in 4 min 51 s, 24,885 requests, 1,106,178 events, 1,968 queries and 278 listings.
It passed, and the claims partitions were replaced after each of its 15 losses of quorum.

| promise | evidence on `c96004c` | result |
|---|---|---|
| 1. Exactly once, also with retries | The history | Held |
| 2. Committed snapshots | Its queries, of which 479 had a join, and its listings | Held |
| `lag_seconds`, `wait_for_ingest` | 1,968 and 186 queries. The largest `lag_seconds` was 47, with two queue nodes failing at once | Held |
| 3. An explicit throttle | The history's tenant over its quota | Held |
| 3. Other tenants' latency and freshness | None | Not checked |
| 4. No metadata quorum | None | Not checked |
| Lost zones, restores, upgrades, rolling restarts, node replacement, full disks, clocks, the API contract | None | Not checked |

The default, zone and snapshot schedules were not run, and nothing ran on separate machines. So this round does not confirm the fixes of findings 45 and 46.
The snapshot poll, the reuse of partial results, the block cache and the segment changes that followed the fifth round were not read.

Reading `0f2661c`, which [replaces a claims partition without quorum](zones.md#a-claims-partition-without-quorum), found no loss or duplicate. Its last two cases were settled later, by the author of the code.

| case | argument |
|---|---|
| A deduplicator with an old fence | Its answer is used only after a transaction that compares the fence |
| A survivor with a divergent, old or empty log | It lacks the confirmed checksum and refuses the read, so the shard waits |
| A controller that crashes or is deposed during the copy | The next one repeats the copy in order, which adds only losers. The source is deleted after the target's confirmed position covers the copy |
| Data of `cda77a7` | A partition without a confirmed position is never abandoned. Its first confirmation covers the whole loaded log |
| A rolling upgrade | A writer that does not confirm would be unsafe, but the step from `cda77a7` is a stop of all nodes |
| A restore | The change log has confirmations before the commits that depend on them, and has the fence before the copy starts |
| A writer that keeps running through a restore | It could commit with an answer whose confirmation the restore had lost, if it took its upload lease afterwards. Abandoning that partition next would have stored a retry again. Fixed: such a pack is claimed again |
| A restore that loses the deletion of an abandoned partition | A member that has dropped its replica answers with a tombstone. The controller then treats the partition as copied, which it was before the deletion. Not run |

`3407787`, which gives an empty metastore member a log with its term and IDs, showed no defect on reading. It had one: such a member [opened no streams](metastore-rejoin.md), and could wait for minutes for the leader. That is fixed.
`TestMemberIgnoresHeartbeatOfDeposedLeader` is as strict as the test that it replaced in what both protect: it starts the member with every peer stopped, so the ID cannot come from a lagging peer.
Unlike the old test, it has no case in which the assigned ID differs from the member's previous one.

## Seventh round

This round checked only the three scenarios of [zones.md](zones.md#the-current-figures), on `33de61e`, on separate machines under half of their capacity. Its model had written none of the product but the fix of finding 47, which no other model has reviewed.
It followed the documented procedures, and waited only for `status`, `node check-stop` and `/readyz`.

Beside `zorvane bench` ran a one-off client that shares no code with the product, and recorded every attempt and reply. It sent keyed requests of 5 events with a timeout of 1 s, retried them on other gateways, and sent every tenth again up to 90 s later.
It counted each request's events every 2 s, with `wait_for_ingest` every 5 s, and followed a tail.

| promise | a zone replaced by a new machine, then a rolling upgrade | a zone cut off for 10 minutes, with two restarts | result |
|---|---|---|---|
| 1. Exactly once | 1,196 requests, and the bench's 31 million events | 2,670 requests. **The bench's check did not finish** | Held |
| 2. Whole requests, and snapshots that only grow | 211 queries | 470 queries | Held |
| `lag_seconds`, `wait_for_ingest` | The same queries, of which 61 waited | The same, of which 135 waited | Held |
| A tail returns each event once | 1,196 requests | 2,670 requests | Held |
| Freshness under 30 s | At most 14.2 s | About 12 s | Held |
| Ingest p99 under 300 ms, without throttles | 3.2 s and 0.65 s; 593 throttles | 0.68 s; 741 throttles | **Missed**: finding 48 |
| A node that `check-stop` permits can be restarted | 35 restarts | 2 kills at once | Held |
| The stored files | `verify` was run with the outdated binary by mistake, and could not read the raised cluster | Not run | Not checked |

| | finding | state |
|---|---|---|
| 47 | A client could wait 10 s for a gateway that was cut off during a probe | [Fixed](zones.md#a-gateway-is-cut-off-during-a-probe) |
| 48 | With all roles of a zone on two cores, a zone's return or a restart saturates the machine, and ingest takes seconds | Open |
| 49 | At a zone's return, one `status` reply had `objects_lost`, apparently from the deposed controller, and one query had a `lag_seconds` of 614. The next replies had neither, but each could raise an alert | Left. That reply came from the returning zone, began with `metastore_unavailable`, and said "lost or have no reachable copy". The lag is an upper bound |
| 50 | While a zone is down, `status` also reports `task_failing`. In the rehearsal that was the inventory, which could not list that zone's stores | Open. The repair of copies finished |

## Eighth round

This round checked `bb13dfb` and then, after its fix, `e5cea94`. It ran on one shared machine, and asserted no latency. Its model had written none of the product but the fix of finding 51, which no other model has reviewed.
**No run lost or duplicated an event, gave a wrong answer or showed another tenant's events.** None was repeated after a failure.

### Histories

Each had between 4 and 5 minutes of load. DuckDB then read the stored files.

| commit | schedule | seed | faults | events | queries | largest `lag_seconds` | result |
|---|---|---|---|---|---|---|---|
| `bb13dfb` | Default | 7101 | 132 | 966,470 | 3,172 | 7 | Passed |
| `bb13dfb` | Snapshots | 7102 | 370 | 1,127,542 | 129,129 | 9 | Passed |
| `bb13dfb` | Zones | 7103 | 39 | 298,006 | 1,112 | 54 | Passed |
| `bb13dfb` | Spike | 7104 | 366 | 52,317,912 | 3,868 | 11 | Passed |
| `bb13dfb` | Queue quorums | 7105 | 72 | 1,026,230 | 1,882 | 34 | Passed |
| `e5cea94` | Default | 7201 | 105 | 981,907 | 3,262 | 13 | Passed |
| `e5cea94` | Snapshots | 7202 | 315 | 1,033,218 | 202,851 | 14 | Passed |
| `e5cea94` | Zones | 7203 | 61 | 334,144 | 1,336 | 51 | Passed |
| `e5cea94` | Spike | 7204 | 362 | 50,872,534 | 3,749 | 11 | Passed |
| `e5cea94` | Queue quorums | 7205 | 52 | 1,080,822 | 2,063 | 35 | Passed |

### Procedures

A one-off driver, which is not in the repository, ran 21 nodes of `bb13dfb`. Three tenants (inline, bulk, event IDs) sent requests, retried them, and sent 30% again later.
Each tenant counted every request's events through HTTP and through `psql`, and an answer had to contain all that either had shown before. Each run ended with `status`, 200 more retries per tenant,
`wait_for_ingest` and `verify --depth decode`. With the failpoint `disable/claims`, the driver reported duplicates through both protocols.

| procedure | mistake or fault | requests | result |
|---|---|---|---|
| Restore, twice | Writers and catalogs keep running. The second time a writer, a catalog and a deduplicator are frozen until it has finished | 4,644 | Held |
| Restore | One writer keeps running, and two queue nodes are killed 3 s after the catalogs start | 2,489 | Held |
| Restore after a rollback | All members start from 12 s old copies while every other node runs, also through the restore | 2,864 | Held: 503 or SQLSTATE `58000` until the restore |
| Rolling restart | Each node is killed and its disk emptied, as soon as `check-stop` permits it | 5,345 | Held |
| Replacing two metastore members | The other roles keep the old `--metastore` | 6,086 | Held. `status` failed, rightly: finding 51 |
| Revoking 14 keys; deleting and recreating a tenant | PostgreSQL connections stay open, and a gateway or query worker is frozen | 3,053 | Held. Two revocations warned of the frozen worker, and were not probed |
| One decode slot per gateway | 18,655 requests that are malformed, oversized, over quota, abandoned or valid, and no queue quorum for 8 s | 2,044 | Held. Nothing stayed in flight, and both gateways still accepted small and large bodies |

Another run compared 3,115 answers over closed ranges with a model, for two tenants with 1,500 requests each, before, during and after compaction. None differed.
Of those, 2,225 used cached partial results, and at least 54 were a `count(*)` that opened fewer than five files.

The first restore, the rolling restart, the revocations and that comparison (3,218 answers) were repeated on `e5cea94`, and held.

### Reading

It found no defect.

| code | why it is safe |
|---|---|
| The snapshot poll, also for freshness cuts (`8b68ea3`) | It needs every member under one leader, and one that has applied the highest committed index. A restart ends the session, and the next begins with a read through Raft. A cut polls after it has read the positions |
| Partial results | The key has the tenant's incarnation, the file, the digests of all that a scan evaluates, and any time bound that cuts the file. A scan whose range the rows of other files narrowed is not cached |
| `count(*)` from the listing | Only without filters and groups, and for files inside the range. From 1,000 files on it does not notice an unreadable one, and still returns the committed count |
| The block cache | The key has the tenant, the file and the offset. Only verified bytes enter, and a decoder drops the cache after each chunk |
| Deferred appends (`29fd2a7`) | Nothing is acknowledged before it is proposed, payloads are copied, and any other request flushes them first |
| The shared flush of the change log (`499537a`) | A caller still waits for a flush that starts after its call. Only its request for one is delayed |
| Streams of an empty member (`5405c29`) | The second transport only delivers messages, which Raft may get twice or out of order |
| Claims before a restore (`7d46e68`) | A stale view can only cause a needless rejection. A commit without a lease has no pack, so it stores no copy |
| The cache of API keys (`68962f2`) | An entry is used only with the identical view, and a revocation makes a new one |
| Decode slots | One deferred call releases the slot and the permit on every path after admission. A request that is granted as its wait ends counts as admitted |

### Promises

| promise | evidence, on both commits | result |
|---|---|---|
| 1. Exactly once | The histories and their stored files; the procedures | Held |
| 2. Committed snapshots, also for joins and through PostgreSQL | The histories' queries and listings; the procedures; the comparison with a model | Held |
| 3. An explicit throttle | Each 429 of the histories had `Retry-After` and stored nothing | Held |
| 3. Other tenants' latency and freshness | None in this round; see [docs/tenants.md](../docs/tenants.md#when-the-cluster-is-busy) and finding 48 | Not checked |
| 4. No metadata quorum | The default schedule's loss of quorum; ingest during restores | Held |
| `lag_seconds`, `wait_for_ingest` | The histories | Held |
| A tenant reads only its own events; a revoked key is refused | Each event of the procedures named its tenant; 12 confirmed revocations; two recreated tenants | Held |
| A restore loses nothing; `check-stop` and `/readyz` can be trusted | The procedures; the zone schedule | Held |
| The API contract | 45 tests of `test/promises` on `e5cea94` only, with seed 7206. Three were skipped: `TestIsolation`, `TestQuotaHoldsUnderFaults` and `TestDeduplicationWindowCountsUptime` | Held |

| | finding | state |
|---|---|---|
| 51 | When `--metastore` named two removed members of three, `status` said that no majority of the clocks agreed. Retention waits meanwhile | Fixed: the error counts the members that answered, and names the flag |

Not checked: separate machines, network partitions, upgrades, an external etcd, skewed clocks, full disks, recovery from the bucket alone, PostgreSQL over TLS or with prepared statements, the web UI,
and any load near the peak. No run is known to have reached the rejection of `7d46e68`, which has a unit test. The new input formats were not read.

## Review against libraries

A second model read the use of etcd, the Raft library and OTLP's status forms, opening only Raft's storage contract and etcd's transaction
checks upstream. It found one mismatch: repair and promotion put 512 whole entries in one transaction, which passes etcd's request limit
with about 1,000 segments per pack and would fail at every retry. Swaps are now bounded by items too. S3, Parquet and the rest
are in [library-review.md](library-review.md).

It also read the fault tests that were changed after a failure. Two changes were weaker: the soak did not report the
freshness of requests sent during a recovery, and the final check repeated a query that timed out. Both were [undone](fault-testing.md#overload).

## Ninth round

**The last record is of `360c859e`. The four promises held as far as they were checked, and one promise of the alerts did not (finding 52).**

A recorder and a checker in Python, which share no code with the product and are not in the repository, ran 27 to 29 nodes in three zones on one machine.
The deduplication window was 20 s, files were sealed after 5 s, and the intervals of compaction, backups and erasure were a few seconds to a minute.
Seventeen tenants sent requests with and without keys, times and event IDs, inline and through the bulk path. Requests were repeated at once, concurrently, regrouped,
and minutes later. Four tenants deleted events and sent them again, and one exceeded its quota. Another had 140 days of files with a token index. The webhook refused a tenth of its messages.

### Faults

| history | faults, in order |
|---|---|
| A, with the latency of S3 | A zone dead for 31 s, then a second queue node and metastore member restarted, and the third ones emptied. Two of five queue nodes dead for over 50 s with uncommitted records. A restore after the loss of every metastore disk. A zone's disks emptied, and the zone killed again during its repair. A zone cut off, then in one direction. Every process killed. Two disks rolled back while their peers were frozen |
| B, with a hostile object store | The same exclusion, with the zone cut off. A zone frozen for 30 s. No metastore quorum for 28 s, with restarts. Every object store frozen for 35 s. A restore beside frozen nodes. Four random network splits. Six rounds of random kills and pauses |

Most faults ended with a kill of further nodes during the recovery.

### Promises

| promise | evidence in A; in B | result |
|---|---|---|
| 1. An acknowledged event is stored once, in answers and in the files as DuckDB reads them. A refused one is not stored | 193,494; 231,033 events | Held |
| An identical retry is dropped, also after the window | 989; 1,337 attempts that were over 30 s old | Held |
| An event ID is stored once, also while its partition has no quorum | 1,765; 2,111 regrouped requests. Only A lost such a quorum | Held |
| 2. A request is visible whole, snapshots only grow, and `lag_seconds` and `wait_for_ingest` are true | 1,476; 1,214 reads of each request's events | Held |
| Panels from time slices equal the record | 1,039; 727 panels, of which 611; 420 had one possible answer, and the others two bounds | Held |
| The token index and sealed manifests change no answer | 409; 266 ID searches, of which 395; 259 opened under 40 files. Over 100 reads of manifests in each | Held |
| A tail returns each event once, or fails | 45,603; 55,951 events. Four cursors expired in each | Held |
| 3. A throttle has `Retry-After`, and stores nothing | 450; 452 replies | Held |
| 3. Other tenants' latency and freshness | An ingest p99 of 239; 278 ms in the 10 s before the first fault, at a low load | Not checked under a spike |
| 4. Without a metastore quorum, ingest continues and only stale queries are answered | 1,902 requests and 7 stale answers in B | Held |
| After 30 s without one member, another can restart, also with an empty disk | A query with `wait_for_ingest` succeeded 2.7 to 6.6 s after each of four restarts | Held |
| Deleted events never return, and each deletion becomes `erased` | 33; 29 deletions of 5,874; 5,015 events, and 135; 176 regrouped resends | Held |
| A redacted value is never returned | Four tenants, at the end | Held |
| Usage equals the stored and the deleted events, across a restore | Every tenant at the end, and an upper bound in 41; 30 listings | Held |
| No alert fires or resolves falsely | 153; 243 messages | Held |
| Each firing and each resolution is delivered at least once | 68; 99 instances | **Broken for one in B** |
| The data of 0.1.0 and 0.2.0 opens whole, and the upgrade from 0.2.0 is rolling | `TestDataOfEachReleaseOpensWhole` and `TestRollingUpgradeFromThePreviousReleaseUnderLoad` | Passed |

`zorvane status` and `zorvane verify --depth decode` succeeded after both histories.

| | finding | state |
|---|---|---|
| 52 | A rule caught up after a restore, so an instance fired and was resolved at once. The webhook refused its firing, and 5 s later the tenant deleted events of another table. Neither the firing nor the resolution was sent again. After any deletion, `settleHistory` omits a resolved instance that has no delivered message, because its labels could be deleted values. The manual did not state this exception | Fixed afterwards. The instance is now delivered without labels and values, under a random fingerprint. Keeping its labels would have sent deleted values after the deletion's reply. At first it had no label of its own, and its resolution ended a firing instance with a NULL group key at an Alertmanager. It now has the rule's labels and `zorvane_erased` |
| 53 | In A, two queue nodes died seconds after two others had been added. All ingest got 503 `queue_unavailable` for about 33 s, although three were up. Nothing was lost | Seen once. The cause is not established |

### Controls and mistakes

The checker detected nine kinds of errors that were planted in a history, among them a loss and a duplicate. On real processes, it reported the loss after every queue disk was emptied,
and the duplicates with the failpoint `disable/claims`.

That last control at first reported no duplicate: the binary had been built without the tag `failpoints`. So the network partitions of five earlier histories, from `c5e07712` to `244efde7`,
had had no effect. Those had 1.7 million events under the other faults, and no violation. The recorder now checks that the other zones report a cut-off writer as down.

Two histories of `c4e3f66b` with real partitions had 599,787 events and no wrong answer. In one, the frozen zone's nodes ended with SIGHUP as the shell that had started them exited. Each node now has its own session.

A search of all disks for the text of erased events found none, but in A and B it found none of the live events' text either, so it proves nothing.

Not checked: separate machines, any load near the peak, heavy queries beside dashboards, clocks, full disks, revoked keys, retention, silences, Alertmanager, sign-in, and every protocol but Zorvane's own.
