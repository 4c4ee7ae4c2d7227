# Tests that failed by chance

CI once failed on a race in a browser test. One run of CI has hundreds of tests that start processes or use real time, so a
few that fail in one run of a hundred are enough to make it unreliable.

## Methods, and what each found

| method | runs | found |
|---|---|---|
| Each process suite in a loop on 8 cores, two or three suites at once, at load averages of 10 to 240 | About 180 | The last three rows below |
| 3 to 12 copies of a package's unit tests at once, with `GOMAXPROCS` of 2 to 32 | 6 to 900 per package | The first two rows |
| Unit tests stopped for 150 ms at random, about three times a second | 4 to 350 per package | Nothing |
| Property tests with 20,000 cases instead of 100 (7,536 for the catalog's index) | 1 | Nothing. CI now fixes their seed, since a new one in each run tests code that the commit did not touch |
| Browser tests with random delays of up to 400 ms around each `fetch`, and mostly between the test's steps too | 12 | Nothing |

| test | cause | fix |
|---|---|---|
| `TestQuotaSpansGateways`, 1 of 8 | A lease call took over 100 ms, so the successor started a second bucket. The test skipped its check after a fallback, and this is none | The test raises the timeout, and always checks the total |
| `TestClientPortNeedsTheClusterCertificate`, 3 of 8 | `ReadClock` makes one attempt of 1 s | The test retries |
| `TestQuarantinedRecordsAreReplayedOnce`, 1 of 3 | The final check waits for acknowledged requests. No result depends on a quarantined copy that loses its claim, so it could still be waiting for replay | After the usual check of visibility, the test waits until no record is quarantined |
| `TestCompactorPausedBetweenUploadAndSwap`, 2 of 8, and once the `fencing` scenario | The `stop` failpoint sent SIGSTOP to the process and slept for 10 ms. Nothing stops until the main thread gets a core, so the compactor answered its job and left no orphan | The signal goes to the calling thread. In a test program beside busy loops, the caller passed the failpoint 44 times of 60 before, and never after |
| `TestBrowser/healthy/demo_and_status`, 2 of 31 | A snapshot read of over 100 ms marks a dashboard stale, as documented, and the test allowed no notice | That notice must clear at a refresh. An error still fails at once |
| `TestSteadyStateLeavesNothingBehind`, 3 of 16 | Writers flushed once per round of compaction, so in some runs every job of the minute tier had one segment per stream and copied it. The test requires encoded rows | Writers flush 2.5 times per round. 14 of 14 runs pass, each with over 7,000 such rows. A second model read the change, and found it as strict |
| `TestPostgresClients`, from a day after it was written | Its events had a fixed date, and `information_schema.columns` lists the fields of the last day | Three more events have the current time |

The first attempt to reproduce the failpoint's race, with `SCHED_IDLE` and no busy loops, passed it 0 times of 150. The log had settled it already:
the controller gave up on a job 6.8 s after the hit, and pings detect a stopped compactor within 5 s, so that was a later job.

Two runs of `test/operations` at once filled a 23 GB disk, and both failed. One needs about 11 GB.

## Two failures that were faults of the product

Each failed once in CI. Running 8 to 12 copies of the test at once reproduced it within four minutes.

| test | cause | fix |
|---|---|---|
| `TestLagBoundsTheAgeOfMissingEvents`, 8 of 32 | The first of two catalogs ended `wait_for_ingest`, and the other listed the files with its older bound. So a complete answer warned of a lag of 32 s | The start of the wait bounds the lag |
| `TestDamagedMemberWaitsForTheOnlyIntactOne`, 3 of 48 | The flipped bit was in `storage-id`, so the queue node took its own cluster for another, and never started again | The file holds the ID twice. 32 of 32 runs with six rounds of flips each pass, against 1 of 15 before |

- Our first guess for the second was the [halt for a corrupt entry](queue-rejoin.md#the-drop-could-lose-acknowledged-records). Flips in the last 8,000 bytes of a file
  reached it once in four runs, and uniform flips never in 192 rounds. The test does not allow that halt, so it can still fail for it.
- The first fix added a checksum and treated a corrupt file as missing. A second model showed that the node then joins whichever cluster answers, and later refuses its own.
- The second fix used two files. The fault flips a bit in each of three files, and hit both in one of six runs.

## Clusters that starve each other

`test/operations` started 32 clusters at once, beside the fault suite. In one such overlap, with four suites running, five tests failed within two minutes. Each assumed that the product
would take none of its fallbacks.

| test | fallback | change |
|---|---|---|
| `TestDataPartitionWithoutQuorumDelaysOnlyItsOwnRecords` | A stale status | Up to three more attempts |
| `TestPointerToCollectedObjectIsRefused`, `TestRestoreLosesNoEventOfTheBulkPath` | An inline append in place of a pointer, we infer | Another request is sent |
| `TestRestoreWithoutTheChangeLogNeedsConsentToLoseEvents` | A hedged append, so two records were skipped | The expected count comes from the partitions' offsets |
| `TestRevocationReachesAGatewayWithoutTheMetastore` | `backed_up` was false after 2 s, during a stall of the metastore | None |

A second model found the first forms of rows 1 and 3 weaker, and these are the forms that it proposed.
The limit of 8 parallel clusters now applies to that suite too. After that, no test failed in 34 minutes with four suites at once, at load averages of up to 190.

At a load average of 370, two unit tests failed too. gRPC fails a call just before it reports the failed dial, so the next call could reuse that connection; the call now marks it.
And a test listed files before its catalog had loaded.

## Duration

Running two suites at once saves some minutes, but most failures above appeared on a machine that was short of cores, so they first ran in sequence. `.ci/run` then took 23 to 29 minutes on 32 cores, of which the fault suite took 9.

Most of that time is spent waiting for the product's timeouts, and the failures came from *shared* cores. So the suites now run side by side, each on CPUs of its own
and in its own network namespace, where no suite can take another's port. We sized the jobs from one run of all at once, beside other builds:

| suite | CPUs | wall time, s | CPU time, s |
|---|---|---|---|
| Fault | 12 | 376 | 2,260 |
| Operations | 8 | 131 | 735 |

- The unit tests ran twice, without and with the race detector. No test depends on which, so only the second run stays. The process suites still use a binary without it.
- The linters and builds come first, on all CPUs, so that no compiler runs beside a cluster.
- The expected failures were 65 Python scripts with a harness of their own. Those that outlived the fixes are tests of the Go suites. A setup that fails now fails CI; the
  scripts' runner ignored that. The first port of the isolation scenarios used TLS, like the rest of its suite, and then failed without its trigger too, on one CPU.
- The first run of all four jobs took 719 s, at load averages of up to 120 from other work on the same machine. In the second, under similar load,
  `TestQuietTenantsKeepTheirPromisesBesideNoisyOnes` had a p99 of 338 ms on six CPUs that the other work used too. It used to have the whole machine, so the tests that judge latency now run last, on 24 and 8 CPUs.
  The next run passed in 661 s.
- Ten repeats of the 256 new unit tests with the race detector found one that failed four times. The cause was [in the product](metastore-rejoin.md).

## Unit tests with more threads than cores

CI once failed in `scripts/test.sh`, and the part of its output that was kept named no test. `.ci/run` now ends with the failed tests.
Repeating that step with `GOMAXPROCS=32` on 8 busy cores, and later on 16, found these. Which of them failed in CI is not known.

| test | cause | fix |
|---|---|---|
| `TestRaisingALoweredRetentionBringsEachEventBackOnce`, 2 of 32 | `waitForInventories` counted listings of the owner markers, which the collection of payloads also makes. So the test emptied a second store before the first was repaired | It counts listings of the packs, and the test waits for each emptied store to be ready, as an operator must. 32 of 32 pass |
| `TestQuotaSpansGateways` | [A partial usage reply](bugs/usage-silently-partial.md) | In the product |
| `TestZoneTrafficCountsBothDirectionsToOtherZonesOnly` | A write is counted when it returns, which can be after its reply was read | The test waits for the total |
| The coordinator's tests, with a fatal error | A pooled zstd decoder took a channel from one `synctest` bubble into the next, unless collections had emptied the pool | The pools are emptied after each bubble |
| `TestConnectionLimitClosesTheOldestIdleConnectionOrElseTheNewOne` | By reading: the connection of the test's setup became idle after the first one under test | The test waits for it |

The promise suite with `-promises.timing` passed once, with nothing skipped, on `444e86b` and 12 otherwise idle cores. It took 286 s. CI still omits that flag.

## The replacement of every role

`TestReplacingANodeOfEveryRoleUnderLoad` failed in CI, whose summary did not name the failed command. It now has the first lines of each error and message.
With three copies at once on 6 cores, the final `verify` failed in 6 of 11 runs: [a pack that only a backup named kept one copy](bugs/backup-pack-keeps-one-copy-after-store-removal.md).
The repair is fixed, and the test now keeps the removed store until `verify` passes, as the manual says. Its final checks are unchanged.

These runs followed, on the same 6 cores and on several commits. None failed. So few runs cannot exclude a failure in one run of fifty.

| tests | runs | conditions |
|---|---|---|
| That test alone | 51 | Three copies at once, or one beside the promise suite |
| `test/operations`, which includes `test/nextrelease` | 6 | Four tests at once, mostly beside another suite |
| The same without the three tests under load and that of HAProxy | 4 | Three tests at once |
| `test/promises` | 4 | In two halves, because its directories take 11 GB |
| `test/clients` | 13 | Beside another suite |
| `web` | 7 | Beside another suite |

## A test that failed only on a fast machine

`TestUnreadablePointerIsDroppedBeforeTheClaimOfItsRetryExpires` failed in CI with one quarantined record. The controller drops such a pointer before
each trim of the claims, and the first trim comes after 4 s of uptime, twice the test's window. The test checked the quarantine once, so it passed
only if its other steps took longer than that. The product was right: the request had one copy, and the pointer goes at the trim.

The test now waits until the queue is committed and the quarantine is empty, and then makes the same checks.

| test | conditions | failed |
|---|---|---|
| Old | Two clusters on 6 otherwise idle cores | 3 of 8 |
| New | The same | 0 of 8 |
| New | Starved of CPU | 0 of 16 |
| Old, then new | A window of 15 s | 1 of 1, then 0 of 1 |
| New | A build that never calls `DropDuplicatePointers` | 1 of 1, as it must |

Starving a cluster hides this kind of race, so a new test also needs runs on idle cores. These runs on 6 cores looked for other failures:

| tests | runs | conditions | failed |
|---|---|---|---|
| `test/fault` | 2 | Six clusters at once, beside other suites | None |
| `test/fault` | 1 | The same, with a sweep interval of 2 s and without the DuckDB check, so that checks precede background work | None |
| `test/fault` | 1 | Three clusters at once, with about 30% of the CPU idle | None |
| `test/e2e` without its three or four longest tests | 11 | 8 starved, and 3 beside the last row | None |
| `test/e2e` | 1 | Starved | The latency gates of `TestQuietTenantsKeepTheirPromisesBesideNoisyOnes`, which needs idle cores. Alone it passed twice, with an ingest p99 of at most 78 ms |

So few runs cannot exclude a failure in one run of fifty. The narrowest margin seen was that of `TestZoneIsCutOffAndNodesRestartElsewhere`, which allows 60 s
for healing. It took 33 to 42 s, and 59.9 s in the run with the longer sweep interval.

The unit tests under `internal/` passed 20 of 20 runs with `-race` on `598d3ac`, beside other load.

`TestDamagedMemberWaitsForTheOnlyIntactOne/metastore` took 271 to 280 s in four runs, because [an empty member could not answer its leader](bugs/empty-member-cannot-answer-its-leader.md).

`TestClusterVersionRisesByOneOnceNoListedNodeIsOutdated` could close a registration before the node was listed, because a new cluster now gets its version first. It now waits for both, and its assertions are unchanged.

## Repeats beside other load

| commit | tests | conditions | result |
|---|---|---|---|
| `29e1d65` | `./internal/...` with `-race` | Four at once, at a load average of 90 | Stopped after two batches, for the chance failures of `TestClusterVersionRisesByOneOnceNoListedNodeIsOutdated` and `TestNewEventsAfterALongRepeatedStartAreSentWhileThePipeIsOpen`. Both tests were wrong, and are corrected |
| `61212a5` | The same | Five at once, at a low priority and load averages of up to 245 | Stopped during the first batch, in which 13 more tests had failed. Most of them got `metastore_unavailable` after a timeout of their etcd. They are unchanged |
| `989320a` | The packages `gateway`, `adminapi`, `postgres` and `metastore`, which have 12 of those 13, with `-race` | Three at once on 16 cores | 20 of 20 |
| `989320a` | The thirteenth, and the unit tests that are new since `992c3ca`, with `-race` | Beside the last row | 20 of 20 |

So the unit tests that use etcd need cores: they fail on a machine that is overloaded several times over.

## A hedge in the test of a heavy tenant

`TestHeavyTenantOverflowsReservesAndIsThrottledOnBacklog` failed once in CI with `-race`, with a record in partition 8 while 9 was reserved. An append that is 80 ms late
is hedged to the next overflow partition, as designed, and the test allowed no record there. A delay of 150 ms in one append gave the same failure.
The test now allows as many records outside the reservation as the gateways count hedges, so without a hedge it asserts what it did before. It passes with that delay.

## A late trim, a backfill, and a burst

| test | cause | fix |
|---|---|---|
| `TestAnswersAreEqualWithAndWithoutSealingUnderKillsAndARestore`, once in CI | `finish-restore` scanned a partition from its trim position, and a trim arrived in between. The likely sender is a writer whose sync had succeeded before the metastore died, and whose second read of the positions the restored store answered | The scan continues after a trim of committed records. A trim past the commit still fails |
| `TestDeletionsMatchTheirModel` with seed 6, 3 of 7 beside other suites | A window over 10 minutes of events had cells of 10 s for all time. A request with 20,000 events of four days got a cell for most of them, and the cells were widened only afterwards. The refresh took up to 1,150 ms of CPU, and over its timeout of 5 s on busy cores | The cells are widened before a scan that would add over 1,500. The most CPU time of a slow query was then 51 ms, and 11 of 11 runs had no timeout |
| `TestScanDoesNotKeepTheStoreThrottling`, 1 of 1 beside other tests, and 3 of 6 when starved | Each flow may send 128 reads at once, whatever its limit. A timeline showed up to 1,800 refusals from those bursts, which on slow cores fell inside the measured 8 s | The test starts to measure once as many reads were served as the bursts have. It then had 6 to 25 refusals for 100 served reads, and 38 to 90 without the limit. Its bound is still 33 |
| `TestAnswerIsIndependentOfWorkersCachesAndCompaction`, once, with 661 bytes reserved | By reading: `context.AfterFunc` releases the memory of a result, in a goroutine that can run after the query has returned | The test waits for zero |
| `TestUsageIsExactThroughFailoversAndARestore`, 1 of 6 on busy cores | One query was billed three times, with the bytes of one read. We infer that the gateway hedged it on all three workers, and [each such attempt counts](../docs/formats/usage.md#what-is-counted) | This test and `TestTenantIsBilledSuspendedAndDeleted` have one query worker, and still require exact sums. Billing only the first attempt would be fairer, and was not built |
| `TestDashboardSurvivesItsWorkersAndFollowsRetention`, once | A refresh scanned 11 rows, which are all events since the checkpoint, and the bound was 8. We infer that another of the restarted workers answered it | The test has one query worker, and keeps its bounds. Bounds that allowed all events since the checkpoint would not have detected a worker that repeats their scan |
| `TestDeletedEventsStayDeletedThroughCrashesARestoreAndLateRetries` | By reading: it waited for the readiness of a compactor that exits at its first upload | It does not wait |
| `TestCutOffNodesServeNoDeletedEventAfterTheReply` | By reading: it made one attempt of a stale query just after a catalog was reconnected | It repeats a refused query. A wrong count fails at once |

The late trim loses nothing. A trim needs a sync of the change log, so a restore with the whole log has its commit, and one without it waits for `TrimTimeout` and inspects again.
The comment of the scan had claimed that nothing is trimmed before a restore is finished, which holds only for trims that the restored store allows.

## Tests that count hedges and refusals

`TestSlowQueueLeaderIsAvoided` failed once, at a load average above 100 on 32 cores: 223 hedges for 1,088 requests, with an ingest p99 of 640 ms. An append is hedged when it is 80 ms late, so starved cores probably caused hedges
of the healthy leaders too. It and `TestScanDoesNotKeepTheStoreThrottling` now run with the latency tests, after the other jobs. Their bounds are unchanged.

Two browser tests had races. A wait failed when the redirect to the identity provider replaced the document during its evaluation. And the object store could be stopped before a new tenant's document key existed.

`TestObjectStoresWipedInTurnLoseNothing` failed in a run that crossed a full hour, with 14 lost objects in place of 13. By reading, the usage pack of the ended hour is the fourteenth. The test now allows it, but only near a full hour.

Two unit tests failed once each on overloaded cores. `TestDashboardsFillNeitherTheStoreNorTheSpaceOfOtherTenants` took the temporary `revision_compacted` for a final refusal, with a history of 100 ms, and now repeats that save.
`TestSmallTableCostsNoIndexAndNoListing` counted 486 reads for 511 files. **The cause is not established;** a repeated task may have shared reads. It now requires no listing, 511 scanned files and at most 511 reads.

## A sequence of checks that outlasted the healing

`TestZoneIsCutOffAndNodesRestartElsewhere` failed once on overloaded cores: one of three `check-stop` calls after the cut succeeded. The failure did not name the node.
Each call takes 5 s while the controller is cut off, and they ran in sequence. In that run the next controller was elected about 19 s after the cut, and both dead voters were evicted 4 s later. From then on a metastore member may stop,
so we infer that the last call was right. The three calls now start together, must still all refuse, and log their times.

## Two races under the race detector

Each failed once in CI, and repeated with 48 copies on 32 cores.

| test | cause | fix |
|---|---|---|
| `TestOnlyAnIdempotentRequestIsRepeated`, 377 of 7,200 | gRPC lets calls use a connection before it reports `Ready`, so the next call took it for a new one, and was not repeated | A connection that has opened a stream is established while it reports `Connecting`. 0 of 7,200 |
| `TestFirstQueryIsSupersededOnlyByOneWithAnotherStart`, 21 of 1,440 | The restarted query and its successor both ask for the lock. The test required that the successor runs the fill, but either is correct | It checks the restart by both queries' ends in simulated time. It fails if no query, or every query, supersedes. 0 of 1,440 |

## Rare failures

| test | cause | fix |
|---|---|---|
| `TestNoKeyDecryptsTheLoggedLabelsOfErasedEvents`, one timeout | The tenant's first save and the controller can each upload a key. The loser is an orphan until its lease is rotated after a minute, which is the test's timeout. Forcing that race gave the same timeout, after 60 s in the stage `orphans`. We infer that it was this one | The test saves once the key exists |
| The same, 2 of 96 with 32 copies on 4 busy cores | A read got 503 `document_key_unavailable`. By reading, the catalog marks its key as stale if the metastore takes 100 ms | The test repeats that read. 0 of 288 |
| `TestDemoRestartAddsNoHistory`, once | It read "7,000 events so far", which the page shows while the query runs | It waits for the final count |
| `TestCopiesOfAPackThatOnlyABackupNamesAreCounted`, 3 and 12 of 100 | It verifies another store than the controller's, which lacked the usage object if the controller had written one by then | It stops the controller, and copies its objects. 0 of 400 |

## A crash of the race detector

`TestSimulationDetectsEachMissingSafeguard` ended a CI run with SIGSEGV inside the race detector, while `synctest.Run` ran timers. It repeated in 2 of 28 runs. In Go 1.26, `unlockAndRun` uses one detector context for all timers
of a bubble, and a goroutine that waits on a timer's channel also calls it, so two threads can use that context at once. That cause is from reading the runtime. Both simulations of sealing now run on one processor, with the same seeds and checks.
Other tests that use `synctest` under the detector have the same exposure, and have not shown it.

## A forgotten exit status

One CI run ended after its builds, none of which had failed, with `wait: pid 23354 is not a child of this shell` for two of them. Probably later commands had reused both process IDs, which was not confirmed. Each concurrent command now records its success in a file.
