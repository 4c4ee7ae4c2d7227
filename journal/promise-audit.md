# Promise audit

## Problem

The other tests were written by those who wrote the code, and share its assumptions. This audit was written by a model that
had not read `internal/`, `cmd/` or any other test. Its inputs were the four promises, the API contract, the README, `docs/`
and the binary. The result is `test/promises`, whose package comment has the commands.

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
| 1. An acknowledged event is in query results and stored files exactly once | History: no read has more copies than the attempts before its end allow. After a compaction none has fewer than were acknowledged. Export, and the listed byte ranges read by DuckDB, equal the last query event by event | Held |
| 2. Queries read a committed snapshot; files are whole; a closed range never loses events | History: every request is whole in every read; equal snapshots give equal results; later ones lose nothing; listings agree with queries; snapshots never go back in real time | Held |
| 3. An explicit throttle, never a silent drop | History and `TestQuotasHoldForTheWholeCluster`: each 429 has `Retry-After` 1-5 and stores nothing, and each 200 is stored | Held |
| 3. Others keep ingest p99 under 300 ms and freshness under 30 s | `TestIsolation`, beside a throttled tenant, one that sends up to a limit of 500,000 events/s, and 16 scans: p99 85 ms, freshness at most 3.9 s, in one run on a busy machine | Held. "Never slows anyone" is not checked: the test has no baseline |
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
| `query_concurrency`, memory and time limits, 100,000 rows | `TestQueryLimits` | Held |
| Body forms, encodings, text, CRLF, byte order marks | `TestIngestAcceptsBodyForms`, `TestInterruptedBodyStoresNothing` | Held |
| OTLP, and Loki push | `TestIngestOTLPAndLoki` | Held for JSON |
| Request identity, keyless requests, `require_idempotency_key` | `TestRequestIdentity`, `TestRequireIdempotencyKey`, history | Held |
| The window counts cluster uptime | `TestDeduplicationWindowCountsUptime`, with a window of 20 s | Held |
| Suppressed copies are counted per tenant | `TestSuppressedCopiesAreCounted` | Finding 3 |
| Time fields, their order and forms, `_time_raw` | `TestIngestTimeForms` | Held |
| Retention counts from receipt | `TestRetentionCountsFromReceipt` | Held; findings 4 and 8 |
| Flattening, types, big integers, repeated names, invalid UTF-8 | `TestIngestFieldValues` | Held |
| 32 MiB, 100 levels, 10,000 fields and 1,024 bytes, at and past each bound; 50,000 names; bombs of 4 and 64 GiB | `TestIngestLimits`, `TestIngestRejectsInvalidBodiesWhole` | Held |
| `start`, `end`, `stats`, `allow_stale`, `min_snapshot` | `TestSQLDifferencesAndSearch`, `TestQueryRequestAndErrors`, history | Held |
| DuckDB's results, and the bounds of the approximate aggregates | `TestSQLMatchesDuckDB`: 68 statements | Held |
| Mixed kinds, `has_token`, `search`, `SELECT *` | `TestSQLDifferencesAndSearch`, `TestIngestFieldValues` | Held |

## The README and docs

| claim | evidence | result |
|---|---|---|
| No tenant gets another's events, cached results, fields, traces, tail, cursor or dashboards. Neither does a new tenant of the same ID | `TestTenantsAreSeparate` | Held |
| A revoked key stops; keys are shown once; basic authentication | `TestCredentialsAndScopes` | Held with quorum; finding 2 |
| Every internal port needs the secret | `TestInternalPortsNeedTheSecret`: internal listeners, S3, etcd's client and peer ports | Held |
| Paging and export return each event once, among equal times and across compactions | `TestPagingReturnsEachEventOnce`, history | Held |
| Tail returns each event once, and a position lasts 45 s | History | Finding 1 |
| A second `zorvane ingest` stores each event once, and keeps equal lines and files | `TestIngestCommandStoresEachLineOnce` | Findings 9 to 11 |
| A gateway that does not know a key and has no metastore answers 503, not 401 | One manual run | Held |
| A dev cluster that loses all three metastore disks does not start again empty | One manual run | Held |
| One corrupt copy is masked; two give `corrupt_file`; `verify` reports both | One manual run | Held |
| Pruning never changes a result | One manual run: 227 predicates over 200,000 events, in `WHERE` and in `CASE`, before and after compaction | Held |
| An export can be ingested again unchanged | One manual run | Held |

Not checked here: speed and cost figures, OTLP and Loki in protobuf, gRPC, TLS, `query_read_bytes_per_second`, `weight`, draining,
restore, membership changes, quarantine, full disks, skewed clocks, metrics and the web UI.

## Findings

Findings 1 to 3, 7, 9 to 11 and the reset in 4 were reproduced. The others come from reading the docs and `deploy/`.
The checks for 1, 2, 9 and 10 were added with their fixes.

| | finding | state |
|---|---|---|
| 1 | After a catalog restart, tail positions that were 1.5 to 26 s old got `tail_position_expired`. It is an explicit error, not a gap | Fixed: a starting catalog replays etcd's history. The history check also passed once without the fix, so `TestTailPositionSurvivesCatalogRestart` was added |
| 2 | A gateway that missed a revocation and cannot reach the metastore answers `allow_stale` queries and exports for the revoked key, with no time limit | Fixed for events: the query coordinator checks the key against its own view. Ingest, usage and dashboards on that gateway still accept the key |
| 3 | No API showed the count of suppressed copies | Fixed: `duplicate_requests` |
| 4 | A `PUT` of a tenant that omits `retention`, even with an empty body, resets it to 30 days, so older events expire | Fixed: an omitted `retention` never shortens the stored one |
| 5 | A restore loses the events that were committed after the backup, and `resume-gc` then deletes their intact files | Partly fixed: `resume-gc` refuses without `--accept-data-loss`. No command imports those files |
| 6 | Repair was documented to copy an object without verifying it, and nothing scrubs | Repair verifies its source. Only `zorvane verify` scrubs |
| 7 | Catalogs that restarted without quorum answered nothing, so `/readyz` was 503 on gateways that could ingest | Fixed while one member is reachable |
| 8 | If the clocks of the metastore and the controller jump ahead together, events expire early | Fixed: expiry advances at most 65/64 as fast as monotonic time |
| 9 | `zorvane ingest` stores earlier lines of a growing file again if its last line was incomplete in the run before | Fixed: that line is a request of its own |
| 10 | Its checkpoint belongs to the API key, so a grown file is stored again after a key rotation | Fixed: it belongs to the tenant |
| 11 | It skips the first lines of a rotated file if they equal the whole earlier file | Fixed by the inode, so a file that is replaced by a copy is stored again |
| 12 | The example Collector configuration has an in-memory queue that drops records when it is full | Changed to block; not tested with a full queue |
| 13 | The example deployment keeps `ZORVANE_BOOTSTRAP` until an operator removes it | Changed to a file that a reboot removes; not run under systemd |

## Wrong guesses

- The first tail check accepted any `tail_position_expired`, and passed. Finding 1 appeared only when it measured the position's age.
- Three expectations were not promised anywhere, and were replaced: the order of the values when an unusable `_time` meets a field
  `_time_raw`, which error a query gets when it exceeds two limits, and that a query on 1 MB strings reaches its timeout before its memory limit.

## Runs

On a shared 32-core virtual machine. "No answer" is a timeout or a broken connection.

| run | load | requests | no answer | 429 | 503 | reads | violations |
|---|---|---|---|---|---|---|---|
| Seed 1, default | 73 s | 3,435 | 534 | 604 | 67 | 412 | Finding 1 only |
| Seed 2, `hostile` object store | 319 s | 18,859 | 1,212 | 3,756 | 113 | 3,991 | Finding 1 only |
| Seed 3, compaction every 5 s, flush every 0.5 s, window of 2 minutes | 501 s | 28,647 | 3,103 | 5,461 | 191 | 6,173 | Finding 1 only |

Seeds 2 and 3 ran before the workload had overflow requests. On two cores that other work shared, the default run also showed only finding 1.

After the fixes, on `375dc21`, the history ran for 250 s against five real machines with seed 4: 13,533 requests, 2,766 queries and
no violation. The faults were a power loss of one machine with a queue, metastore and object store node, a two-way and a one-way
partition, a paused machine with every other role, a power loss of all five, and an emptied queue and metastore disk.

## Review against libraries

A second model read the use of etcd, the Raft library and OTLP's status forms, opening only Raft's storage contract and etcd's transaction
checks upstream. It found one mismatch: repair and promotion put 512 whole entries in one transaction, which passes etcd's request limit
with about 1,000 segments per pack and would fail at every retry. Swaps are now bounded by items too. S3, Parquet and the rest
are in [library-review.md](library-review.md).

It also read the fault tests that were changed after a failure. Two changes were weaker: the soak did not report the
freshness of requests sent during a recovery, and the final check repeated a query that timed out. Both were [undone](fault-testing.md#overload).
