# Review of the changes after `abff3c7`

A model that had not written the changes read those that could lose, duplicate or leak events, give a wrong answer or stall, and every
change to an existing fault test, checker or benchmark. Its own three fixes and four tests were not reviewed in turn.

## Product

It read the change log, restore and rollback halt, the closing of a diverged partition, the copying of revocations, retention, the
deduplicator's table files, the queue relay, the WAL's and compactor's buffer reuse, `O_DIRECT`, calls in the caller's goroutine, refreshes
from replaced files, and the row group cache. It did not read the changes to the query operators, the segment format, the DEFLATE decoder or the pacer.

| finding | evidence | state |
|---|---|---|
| A full object store was never freed, because deletions wait for an upload to the change log | On a 40 MiB disk with no free byte, deleting the only tenant freed 36 MiB with `abff3c7` and nothing afterwards | Fixed for disks that packs fill: the `object-store` role reserves space for the log. A bucket at its quota, or a disk that another program fills, needs an operator |
| `finish-restore` skipped partitions in creation, although the log can lack an activation. Queries did not wait for their records, and a tenant that only they knew was not recovered | A test showed the first; the second follows from the same line | Fixed |
| After a restore, a partition that can never be committed, as after a rollback of its queue disks, made queries without `allow_stale` fail for good | A test | Fixed: `finish-restore` names it, and queries do not wait for it |
| While one object store endpoint is dead, old backups are not pruned, as before, and so neither is the log | Reading only | [Fixed](restore.md#backups-and-a-lost-object-store) |

It missed that a writer which outlives a restore could trim past the restored position. `ed9eb12` fixed that, and it read the fix.
A controller that outlives a restore cannot do the same: its sync ends in a write that compares its election, which the restore deletes.

Another model later read those three fixes:

| commit | finding | state |
|---|---|---|
| `9de8dfe` | Concurrent uploads each saw the same free space, and together could take the reserve | Fixed: uploads in progress count |
| `9de8dfe` | A backup that is larger than the reserve failed, and as the newest one kept its parts. Its record also stopped the deletion of every object replaced since | Fixed: it is pruned at once |
| `7da9900` | A partition in creation that does not answer within 10 s is taken for one that never started, although its members may only be down | Left. It needs a lost activation too, and an active partition on those members fails the command |
| `b3905ca` | None in the restore. The same diverged partition stopped claim expiry | [Fixed](restore.md#a-rollback-of-queue-disks) |

Suspicions that were wrong:

- **The log under load.** 300 simulated writers each stored 20 kB and synced twice every 3 s, against one etcd member and a memory store with
  60 ms of latency. A sync took 217 ms at the median and 349 ms at p99. Syncs succeeded again 2.1 s after an outage of 45 s, and 1.9 s after one that
  also lost the history. The store did not halt. This was one run, on a shared machine.
- **A backup loop during an outage.** A backup is requested once per restart of the log, not once per retry.
- **A halt of a healthy cluster.** One check compares with a linearizable read, and the other is void once the log's state has changed.
- **A full metastore.** The log's state and the backups' records are written without a check of space.
- **Reused buffers.** No hedged attempt outlives its call, an upload revokes its reader, and the decoder keeps no input as scratch space.
- **`O_DIRECT`.** 321 objects of boundary and random sizes were equal on ext4, and in five random ranges each.

## Tests and checkers

| change | verdict | reason |
|---|---|---|
| Keyless requests are judged by their attempts (`54961dc`) | stricter | Requests with an identity keep their bounds. The driver no longer avoids the others, and checks `idempotent` |
| The final check does not repeat a timeout, and runs two queries per core (`1159e53`, `a3079a6`) | as strict | This changed a limit after a failure, but only that of the checker's own queries after the load. Before, each had five attempts; now it has one. The assertions are the same |
| The final check goes on after a failed query (`e3de69a`) | stricter | The test still fails, and the files are checked too |
| The soak counts freshness during recovery, and waits for probes before it combines faults (`d2469e2`) | stricter | More requests count. The wait adds seconds between some episodes |
| The fault suite runs with backups | stricter | It is the default, and puts the log and the halt under every fault |
| The fault suite's restore expects no loss | stricter, but it and the deleted `TestSkipTrimmedRecords` were the only tests of a restore with loss | `TestRestoreWithoutTheChangeLogNeedsConsentToLoseEvents` now covers that |
| `disable/rejoin-gate` also disables the halt | as strict | Only the test of the checker sets it, which needs a visible loss. The halt has its own tests |
| That scenario kills the compactors first (`b4f21c4`) | as strict | It changed after a failure, but it must produce a loss, and compaction could undo it. The checker must report the same |
| The test of an omitted retention was replaced | as strict | The behaviour changed. It still asserts that only an explicit value shortens the life of stored events |
| Failover of a query worker within 250 ms, from 1,800; further routes after a revocation; a copied file in `ingest` | stricter | |
| The queue's simulator, the deduplicator's model, `test/e2e` | as strict | Only signatures changed |

## Benchmarks

| change | effect on the figures |
|---|---|
| 65 s of warm-up at peak load (`c7a3f44`) | Harder, since compaction runs. The test is new, and its clients leave a silent gateway, which the soak's do not |
| Noisy loads have their own connections (`4043ef4`), and the driver collects less often (`3da468a`) | Both lower the quiet tenants' p99, by delay that was the driver's. The figures are fair, but a comparison with an older driver overstates the product's gain |
| `query-weights` competes until its measured scans end (`782690e`) | It removes a bias towards the longest scans. The tolerance is unchanged |
| Each query runs for 3 s, from 1 (`dabc0d1`) | It lowers the CPU per query, by spreading the cost of reading CPU times. Idle CPU still counts. Older figures are not comparable, nor is the mean of `operators`, which has a new case |
| The catalog's benchmark compacts the history first (`076c00b`) | It removes a month's replay that no cluster has, and also the two minutes that one has. Its first listing follows the encoding in advance, so it is not that of a catalog that has just started |

## The changes after `e39959a`

Again a model that had written none of them. Its own fix and two tests were not reviewed in turn.

### Product

It read the WAL's direct I/O and cache, the queue's rounds and windows, the dropping of a corrupt entry, the writer's pipelines and trims, hedging,
claim expiry, backup pruning, the scrub, `zorvane ingest`, the snapshot poll, watches, framed calls, chunk filters, shared scan buffers, the overflow column, sort bounds,
the parallel merge, the new accumulators, export, and the scheduling of threads. It read the pacer's changes for stalls, but did not check their arithmetic.
It did not read the docs, the alerts, or the new tests of the WAL's cache, the rounds and backup repair.

| finding | evidence | state |
|---|---|---|
| A removed metastore member never exited. etcd closes its database by itself then, and a snapshot poll panicked in it with a lock held | `TestReplacingANodeOfEveryRoleUnderLoad` reached that point three times on a busy machine, and the member hung each time | Fixed: etcd waits for the reads. That also covers the hashes that peers request |
| No test of the writer saw a running one sync or trim, since its fixture waits for the commit | With revision 0 for `SyncCommit`, which disables the check for a restore, the package's other tests pass | A test was added |
| A trim's guard compares revisions, where it compared positions. It misses a rollback of two metastore disks that loses only unlogged commits, if the store is back within the trim's 10 s and passes the lost revision before any node notices | Reading only | Fixed: it compares positions again |
| A replica that misses its partition's deletion stays until its node restarts, if it shares no other partition with those members. They stop their heartbeats, and it sends nothing to a silent peer | One of 3,000 seeds of the simulation below did not converge. The cause is from reading | Fixed later: a leaderless replica asks for a tombstone every 2 s |
| With a corrupt entry on one member and a rolled-back disk on another, a restart of all three now drops the later entries with a warning, where the partition used to stall | Reading only | Fixed later: the partition [halts](queue-rejoin.md#the-drop-could-lose-acknowledged-records) |

Suspicions that were wrong:

- **Stale pages beside direct writes.** Three readers followed a writer through eight passes over one ext4 file. All 663,859 reads of its last bytes were right.
- **Dropping a committed entry.** The simulation was changed to restart all nodes after a flipped bit in one of the last five entries. In 3,000 seeds a member
  dropped entries 542 times, and no acknowledged record was lost.
- **Wrong answers.** 133 queries and 4 exports ran over 400,160 events with mixed kinds, 60,000 distinct names and Unicode case pairs, on `abff3c7` and then on its data directory with `81746dd`.
  They had large offsets, many groups, and lookups that build filters, and ran on old and new files, compacted or not. One answer differed: `quantile_disc` of a stored `55.0` is now `55.0`, and was `55`.
- **Reused read memory.** A read is synchronous, a restarted pipeline has new cursors, and a header's tenant ID is a copy.
- **A reply to the wrong call.** A connection returns to its pool only after a whole response, and only an authenticated request can upgrade it.
- **A stale snapshot from a poll.** etcd raises the committed index before it applies, and a restart or a restore closes the connection.
- **A pruning that stays stuck after a crash.** Storing a record's present value again succeeds.
- **Scheduling attributes on other threads.** Go starts the threads of a locked one from a template, and each node's parent thread is locked for good.
- **Flaky tests.** The new tests under `internal/`, but those of `query/exec` and those after `81746dd`, passed 15 times each with the race detector on a busy machine.

### Tests and benchmarks

| change | verdict | reason |
|---|---|---|
| The peak test isolates a gateway, and fails if the driver sends under 95% of its schedule | stricter | |
| The fault suite scrubs; `node remove` must succeed at once; a queue rollback must be reported | stricter | |
| `TestWriterCannotTrimPastTheRestoredPosition` became a test of each half, and the writer's fixture waits for commits | was weaker, now as strict | See the second finding |
| The test of a flipped bit disables the cache | as strict | Otherwise the leader does not read its disk. The simulation flips bits with a cache |
| `TestTwoLostDisksNeedAnOperator` first waits until every member has the writes | as strict | It changed after a failure. But a write that only the two lost disks held cannot be restored, and the assertions are the same |
| The web UI's test scrolls before each page is painted | stricter | It forces the race that made it fail |
| The test of a paused gateway | stricter | It still expects `gateway_paused` and no record, and also a closed new connection |
| Two cases of `zorvane ingest` expected an edited file to be stored again | as strict | The behaviour changed. `TestEditedFileIsRefused` has both |
| The history check skips tail and export for heavy tenants, and counts their items by the maximum | as strict | Those tenants are new and off by default, and their count and sum are still checked |
| Three tests of the pacer's recovery use the elastic minimum | as strict | That minimum is the lower one. They also passed with the query workers' fixed one, which they no longer run |
| Ports come from `freeport`; the client's test ignores health probes; signatures in the tests of hedging, backups and operators | as strict | |
| `query-weights` counts the scans that finish after the first 2 s | as strict | The tolerance is unchanged, and a run in which no scan finishes fails. The calm load after the noisy phase served only the old measure. It changed with the order of scans, so older figures are not comparable |
| The scenarios' driver touches its heap first | fair | It lowers the quiet tenants' p99 by delay that was the driver's, so a comparison with an older driver overstates the product's gain |
| The queue's benchmark lingers 15 ms, from 10 | fair | It follows the default. Older figures are not comparable |
| `operators` has three new cases, and omits `/v1/fields` for unique keys | fair | That request exceeds a documented limit. The mean is not comparable with older ones |

## The fixes of that review

A model that had written neither read `ade9b12` and `d1cc58c`. Both are correct, and neither needed a change to the product.

| change | verdict | reason |
|---|---|---|
| A trim reads the stored positions after the sync | correct | A partition that is missing or behind is skipped, and the queue checks the checksum. One gap needs two losses: after a restore, a new commit can land between the sync and the read, and be lost before it is logged |
| The writer's two trim tests | were weaker in one point, now as strict | They cover a failed sync, a store that lacks the commit, and a running writer's trim. The old ones passed a revision into the sync, so there was no order to get wrong. The new ones passed with the read before the sync. `TestTrimReadsThePositionAfterTheSync` replaces the store during the sync |
| The deleted `TestSyncRefusesACommitOfAnotherStore` | as strict | It tested the comparison of revisions, which is gone |
| etcd waits for the reads before it closes its database | correct | It waits for attached goroutines first, and readers only try the lock, so nothing deadlocks. If etcd stops before the goroutine is attached, a peer's hash request could still reach the closed database in the microseconds until the member notices. That was left |

It also read three later changes to tests, by another author. The stop at a failpoint and the wait for a paused queue node are stricter, since the fault now
precedes the next step. The test of quarantine is as strict: it checks visibility first, and then waits only for copies on which no result depends.

## The changes from `91a8df3` to `5f1ee80`

A model that had written none of them read the changes to the queue, the query engine, segments, the gateway, the RPC transport, the cached view,
the compactor's slots and the object store's uploads. Of the metastore's reorganization it read only the lines that were not moved unchanged.
It did not review the docs, and ran neither the fault suite nor the end-to-end tests. It found no bug in the product.

| check | result |
|---|---|
| 2,344 random queries over 96,000 events with mixed kinds, integers near 2^53, nested arrays, duplicate keys, 6,000 names and Unicode case pairs. `abff3c7` stored them, and a build of about `91a8df3` gave the expected answers | No difference on that data directory, on new files or on compacted ones. None on the last two with the result cache either |
| 1,044 such queries, against the answers of `abff3c7` | 21 differ. The 14 that were examined use `contains` on an array, which is new, or an exact quantile of mixed kinds, which changed before `91a8df3` |
| 1,000 new seeds of the queue's simulation; 30,000 cases of each property test of `query/function` | All pass |
| The new tests of 12 packages, 20 times with the race detector on a busy machine | All pass. Those of `query/exec`, `query/function` and `cmd` were not among them |
| Seed 20 of `TestResultsEqualDuckDB` fails on `substring` | It is the documented difference. DuckDB gives `1e` for `substring('1e', -3, 2)` in a column of ASCII, as Zorvane does, and `1` if the column has another character. CI runs seeds 1 to 3 |

One risk was left, from reading. A cached view's update file names its base file only by checksum. If a node wrote a byte-identical base file again,
which needs a metastore that returns to the same revision, an old update file would apply until the next save.

| change | verdict | reason |
|---|---|---|
| `e05366c` overwrote `TestRequestThatWaitedTooLongIsRefusedWithoutDecoding` | was weaker, now as strict | `5f1ee80` restored it |
| The queue's simulation accepts data loss after a halt for a corrupt entry | weaker in liveness, by design | That state used to recover by itself. No other halt is excused, and every acknowledged record is still required |
| The simulation sends batches of requests; the quota test always checks its count; a failpoint's stop is synchronous | stricter | |
| The test of quarantine waits for the replay | as strict | It verifies the acknowledged requests first |
| The demo dashboard may show a warning at first | was weaker, now as strict | The warning was false, and the UI no longer shows it (web-ui.md). Any notice fails the test again |
| The test of the client certificate retries the clock read; the RPC tests use frames; the cutoff test's filter is computed | as strict | The assertions are the same |
| The driver has at most 8,192 panels in flight | as strict | Latency counts from the scheduled time, the timeout starts before the wait, and a timeout is a failed panel. Past that number a stalled server gets less load |
| The driver starts at another gateway for a second after a 503 | fair | Only with failover, where it does what the shipped client does. Older figures with failover are not comparable |

## The changes after `cda77a7`

Again a model that had written none of them. It read the changed and deleted tests up to `2985e5e`. Its own fixes and tests were not reviewed in turn.

### Product

It read joins, windows, unnest and the stages' planning and execution, the PostgreSQL protocol, the bulk API's decoder, context and patterns, the upload, cache and
collection of payloads, the copying of claim logs, event IDs and clustering merges. For payloads, claims, event IDs and clustering it only read, and found nothing.

| finding | evidence | state |
|---|---|---|
| A PostgreSQL parameter was charged by its size on the wire, and 10 bytes of a binary numeric are 131,069 digits | A statement with 1,000 of them was accepted, and the test allocated 1.7 GB. A message has room for 65,535 | Fixed: the text is charged, and decoding stops at the limit |
| `unnest` copies an element that has an escape, once per row, and did not charge it | 10,000 rows of 50 kB passed a limit of 128 MiB | Fixed |
| A column of `UNION` has the static type of its first operand | After `_time UNION ALL 'a'`, a comparison with `'a'` is refused | Left: it is an error, not a wrong answer |
| Two equal subqueries are different expressions | `SELECT a + (SELECT 1) ... GROUP BY a + (SELECT 1)` is refused. An alias works | Left, likewise |
| The bulk API decodes all documents at once, and checks only their number. A cut document that the next one completes, beside a line with two, would pass | Reading only | Left |

Suspicions that were wrong:

- **Wrong answers of stages.** 3,000 random statements of up to three levels were equal to DuckDB's. CI runs 150.
- **Other memory of stages.** Seven further statements that repeat a 50 kB string 20,000 times either copied nothing or were refused, with a heap of at most 246 MB under a limit of 128 MiB.
- **PostgreSQL over TLS.** Each statement interrupts a read with a deadline, and the connection survives that. An empty binary parameter is not NULL, and pgx checks an array's declared size.

### Tests

| change | verdict | reason |
|---|---|---|
| `TestStoredFormat` loads the view cache instead of comparing bytes | was weaker, now as strict | New limits change the bytes. Every released member must again be written with its name, value and order |
| The gate's simulation has evictions | stricter, but was weaker in one respect | An eviction lowers the number of disks that may be lost. Five members with a fixed membership run again. Its check of weakened gates has 300 seeds, from 100 |
| `TestComparisonMovesPastEveryReportedTerm` expects any higher term | was weaker, now as strict | Every new generation is above 41, so it could not fail. The reported term is now out of such a step's reach |
| The isolation test judges only gates | was weaker, now stricter | Failed scans are no gate, and are judged again. Latency and freshness are new. Its requests have 100 events, from 250 |
| `TestRefusalsBeyondTheRateAreDelayed` was deleted | was weaker, restored | Its code had stayed. The other deleted tests moved, or went with their code |
| The JSON decoder's differential test shares the selection of the time field | weaker, left | The rules have tables of their own |
| The planner's simulation ends ten minutes later, and allows ten more files; a large lone segment is encoded once | weaker, by design | Merges are paced, and clustering rewrites |
| Errors of decoders and of `zorvane ingest` became accepted input | as strict | The stored values are asserted instead. The CLI's errors name a line, and no longer a column |
| Golden segments | as strict | Both versions are read. Only ASCII words probe filters of version 1, and the search tests use such a file |
| A diverged partition after a restore; claim expiry; the cut-off test; replacing a node of every role | stricter | Consent is required; a majority decides, and a minority is tested; the window is the default, and `check-stop` must pass |
| The writer's gap; the queue client's contract; the layout harness; the web tests | as strict | They use the product's own reset, generations, receipt times and `wait_for_ingest`. Conflicting edits have their own cases |

The load balancer test needed 100 refusals a second on one gateway for 3 s. With eight copies on one core it failed 23 of 24 runs. A first guess was that its senders
wait for each other, but without that it still took 37 s. The test now sets a lower rate and passed 24 of 24. A unit test keeps the real one.

Another model then read two changes that followed a failure:

| change | verdict | reason |
|---|---|---|
| Each sender of `TestRegroupedEventsAreVisibleOnceWhileNodesCrash` has its own tenant | the test was wrong; now as strict | With one tenant, a correct cluster failed the exact count. That count stays, and three concurrent requests still compete for each ID |
| The load balancer test isolates at 11 refusals a second, from 100 | weaker in one respect, stricter in another | It no longer shows that the default is reached through HAProxy. The tenants within their quota must now stay out of the pool at a lower threshold. The test has since got a clock of its own, and uses 100 again |

## The changes after `1b93b4f`

A model that had written none of them read every changed or deleted line of the tests up to `bb13dfb`. Of the added tests it read only a few. No test was deleted or newly skipped.
Its reading of the product is in [promise-audit.md](promise-audit.md#eighth-round).

| change | verdict | reason |
|---|---|---|
| `FuzzTextKeepsEveryLine` ends its line with a line feed | was weaker, now stricter | Only a line with a carriage return needs one. Every other line is again decoded without it too |
| The load balancer test drives the clock of the excess counter | stricter | It uses the product's threshold again, and a tenant with 99 requests a second must stay out of the pool |
| `fillOverloadQueue` releases its decode slots | as strict | It fills the limit of the bytes in flight, as before. Holding the slots too would model a decode that never ends |
| The limiter's tests have a second waiter, and a queue of 4 in place of 6 | as strict | A tenant's oldest request no longer counts toward a full queue, and two tenants wait. The expected refusals are the same |
| The overload simulation has two bottlenecks; the test of delayed refusals has two codes | stricter | Each keeps its former case and bounds |
| A CSV that starts with a time, and a tar file, are no longer errors | as strict | The stored events are asserted instead. A CSV without names or times, and a piped tar, must still fail |
| The OTLP model dates a record by its body | weaker in one respect, left | It shares the parser of times with the product. The choice of the line and the file is its own, and the parser has tables of its own |
| The PostgreSQL test has three events without a time; two tests reserve their ports | as strict | It depended on the date, and on an ephemeral port staying free |
| The test of `zorvane ingest` passes `--quiet` | stricter | The same warnings must appear |
| Other tests follow a renamed field or a new parameter; the queue's benchmark follows the default linger | as strict | The assertions are the same |
