# Fault testing

Every component had unit tests and most had a simulation, but nothing ran the real processes together under faults. The harness is
described in `docs/development.md`. This page records how its mechanisms were chosen and what it found.

## Partitions between processes

A partition has to reach etcd's peer connections, gRPC and the S3 client, and has to work in CI without root.

| option | why not, or why |
|---|---|
| A hook in the RPC dialer | etcd's peer transport has no dialer hook, and each new library would be missed silently |
| A proxy for each listener | Every advertised address changes, the proxy must find the calling process through `/proc`, and a stalled proxy is not packet loss: there is no retransmission backoff |
| A network namespace for each node | Needs privileges, and moves nodes off loopback, which turns on TLS and changes the dev cluster |
| **TTL marks and socket filters** | A node intercepts its own `connect` and `listen` with seccomp, sets a TTL that names it, and attaches a BPF filter that drops other TTLs. About 200 lines, real packet loss, either direction, no privileges |

Only the last was built. The same interception gave slow and failing `fsync` for etcd and the S3 server, which found bug 1.
A partition that dropped nothing would pass every test, so one test requires an etcd election and a stalled upload.

That test later failed 11 times in 13 on Linux 7.3, and it was right. Go's listeners use Multipath TCP where the kernel has it, and such a
socket refuses both the TTL and the filter, with errors that the harness ignored. A partition cut the open connections and let new ones pass,
so the test passed only if the S3 client did not reconnect. Test builds now turn Multipath TCP off. Whether the earlier runs' kernel had it is
not known, so their partitions may have been weak. The suite and the soaks passed with real ones.

The clock fault is weaker: it moves only `clock.Now`. Certificates are valid from 1970 to 9999, and S3 signatures have their own test
against a skewed server. The SDK corrects the skew after one refusal, so that suspected bug did not exist.

## Detecting a read of an uncommitted file

A final comparison cannot see a file that was visible for a moment. The auditor keeps two numbers per request: the newest snapshot
at which a query lacked it, and the oldest at which a query showed it. The first must be below the second. That one inequality covers
lost events, partial results and uncommitted reads, in stale queries too, and needs no ordering of the queries in real time.

## Bugs

| | symptom | found by | cause and fix |
|---|---|---|---|
| 1 | After sync errors on all metastore members, the cluster asked for a restore for ever, with all data intact | Reading, then `TestCorrelatedFaults` | The disk inspection took any error for damage, including a failed sync when it closed the log. Errors of the environment now end the process, which tries again |
| 2 | **Every dated file was deleted** when two metastore clocks were three months ahead | Reading, then `TestCorrelatedFaults` | The median tolerates one wrong clock, but one wrong time server moves several. The controller now neither logs nor uses a time that is over an hour from its own clock |
| 3 | Valid ingest requests got **400**, on which agents drop data | Seven clusters on two busy cores, by accident | When the header timeout cuts a line, `net/http` parses the fragment and answers 400. The probe for unencrypted HTTP/2 reads a few bytes first, so a 10 s stall of the gateway was enough. The connection is now closed without a reply |
| 4 | A record with an unreadable header, such as one from a newer gateway, never became visible | Known gap | The controller claims it at its original queue position, and then adds its rows or only removes it |
| 5 | Repair could replace an unreachable intact copy with a copy of a corrupt one | Known gap | It checks the checksum of every live file in the source |
| 6 | A request that encoded past 96 MiB would get 503 on every retry | Known gap; no such body was constructed | 413 before the first append |
| 7 | After a restore, a writer stayed stopped at the gap until it was restarted | Known gap | On a trimmed read it reloads the committed position. It still never skips by itself |
| 8 | `skip-trimmed` failed if a controller reassigned a partition meanwhile | The restore scenario on two cores | It starts again with a new view |
| 9 | A gateway that was cut off from the queue held every request for 3 to 4 s before its 503 | The soak's report | After one such failure it refuses at once until a leader answers. The first seconds were [fixed later](#a-gateway-that-is-cut-off) |

Random faults found no lost or duplicated event. The two worst bugs needed one cause on several nodes, which independent draws almost
never produce, so the soak now also spreads a fault over a whole role.

For bug 2, three fixes were considered. Limiting how fast the logged time may advance protects against all clocks jumping, but after
downtime it dates new files too early, which shortens their retention. Using the controller's clock only as an upper bound for expiry
stops the deletion, but lets the wrong time into the log, which never decreases, so merges and expiry would stall for three months.
Suspending both on disagreement costs a pause while the controller's own clock is wrong. That was built first. The audit then showed
that one time server can move the controller too, so the rate limit was added for the expiry time alone, which leaves the dates of files as they are.

For bug 3, the first fix closed the connection in the `ConnState` hook. Its test failed on a reused connection, for which `net/http`
does not call the hook before it writes the 400.

## Wrong guesses and mistakes in the tests

- Disabling fencing and pausing a writer showed nothing to report in the obvious scenario: once another writer has advanced the offsets,
  their comparison rejects the commit too. The fence matters alone only when no other writer runs and the upload has been collected.
- A repeated commit without the offset comparison only overwrites its own entry. It duplicates events once compaction has replaced that entry.
- Without the metastore's gate, events were expected to be lost, and were stored nine times. The controller's index held an entry that the
  rolled-back store lacked. Deleting a missing key produces no watch event, so the controller compacted that entry again and again.
  A restore avoids this by marking its history as compacted, which makes every catalog scan again.
- An injected error had no class, so queries answered 500. It is now a temporary error, which also exercises moving a task.
- The DuckDB check failed once with a missing object on two overloaded cores. Its download took up to 16 s there, and the tenant's files
  are promised for 10 s. It now lists again only if the file was missing after that time, and fails if it was missing before.
- Freshness probes from the end of one episode were charged for the next episode's outage.
- Four clusters on two cores saturate them, and queries then reach their 10 s limit. Compactors, which the dev cluster runs at low priority,
  missed their pings and lost their jobs, which [Overload](#overload) fixes. The suite runs two clusters there.
- The test of regular compaction through failovers waited for the file count to fall. On a loaded machine each commit took longer than its
  100 ms window, so every pack was compacted alone and the count never fell. A sleep of 150 ms per commit reproduced it. Three packs are now
  committed before the controller starts, and the test also waits until no writer's pack is listed.

## One duplicate under overload

One run of the suite had 24 clusters at once, beside a soak and other tests, at a load average of 500. `TestFullMetastoreRefusesAndDrains`
found **one request of one event stored twice**, in queries and in the files. Its data was not kept, so its cause cannot be proven.

This is the only test with keyless requests of one event, and one timestamp in a million is a whole second. By the documented rule such a body
has no identity, so each copy is stored, while the ledger expected one. The first response was to make the driver avoid those timestamps. That
hid the case instead of checking it. Three things were then done:

| step | result |
|---|---|
| Force a whole second in every 500th request, with the old ledger | The same symptom, in queries and in the files, for 3 of 27 such requests. The others were sent once or had a `span_id` |
| Read the path for another cause: request IDs from pooled buffers, hedges, reloads of the index and of the view, claim expiry behind a full metastore, repeated commits and swaps, scans and watches that lose their history | None found |
| Repeat the test at a load average of 12 to 55 per core, where that run had 16 | 139 runs with 4.4 million requests reached the check, and none had a duplicate. In 60 the check by query timed out, and DuckDB checked the files |

An overloaded run sends up to 52,000 requests, so the driver's cause has a chance of about 0.6% per run, and more if timeouts add retries. That is small.
But it is a cause that exists, and the repetitions put any other below 2.2% per run, with 95% confidence. So the likely explanation is that the
product kept its rule and the ledger was wrong.

The ledger now applies that rule to each body's text, records each attempt, and checks the reply's `idempotent`. Every loaded test sends four
whole-second requests a second, half of them twice. So that the next duplicate explains itself, test builds of the writer trace each copy and
commit, and a failed test keeps its data. Reading the claim log afterwards was the alternative, but it lacks the losers and is trimmed within minutes.

The same run had the scenario without the metastore's gate lose nothing, so the checker had nothing to report. That recurred with eight clusters. The likely cause
is that the kernel retransmitted the killed members' entries once the partition healed. The scenario now restarts the lagging member first.
It lost nothing once more after catalogs learned to rescan on a rollback. The logs suggest that a job planned before the rollback committed the lost rows again, once.
The scenario now keeps the compactors down, and reported the loss in 12 of 12 runs.

## Overload

The suite ran beside more clusters, at a load average of 30 to 80 per core.

| symptom | cause | fix |
|---|---|---|
| Orphans were not deleted within 3 minutes | Probably the sweep's pause of 20 times its duration, which was mostly waiting. This was not reproduced | The pause is also at most 1 ms per entry and 10 µs per file. With 3 million objects nothing changes |
| 119 compaction jobs were lost in 3 minutes | Low-priority compactors missed the 4 s timeout of their pings, and each retry started again | The timeout is twice the slowest ping of the last 10 minutes, up to 2 minutes |
| 78 quarantined records were still invisible after 30 s | They were replayed one at a time, on those compactors | Eight at a time |
| A node never came back | That machine's ephemeral ports were 16384 to 32767, and an outgoing connection took the node's port | The dev cluster avoids the ephemeral range |

Seconds for a forced compaction on two cores beside busy loops, one run each. The fix gains nothing until the old timeout fails every attempt,
and these runs are too few to say whether it costs time before that:

| busy loops | 16 | 32 | 70, with 40% of the data | 120, with 40% of the data |
|---|---|---|---|---|
| Before | 28 | 54 | 63 | not finished after 270 |
| After | 23 | 74 | 77 | 146 |

**The final check** repeated a query that timed out, which could hide a failure. Without the repetition, the test of a full metastore failed 10 of 10 times
with two such clusters on two cores. Pacing of queries was the first guess, but runs without it failed too. Hedged object reads were the second, but a limit of
32 running hedges passed 0 of 4 runs, and was not kept. The check itself ran 64 queries at once over thousands of one-event files, at over 1 ms of CPU per file, with
one core and 10 s. It now runs two per core, and passed 24 of 24.

## A queue leader that only its peers reach

Such a leader has a quorum, so it keeps its partitions, and a writer that cannot reach it stalled until the partition healed.

| option | why not, or why |
|---|---|
| A client asks a follower to take over | Two clients with different cuts move the leadership back and forth, and the return to the first member undoes it |
| Reads from followers | Helps writers, but claims, trims and status need the leader |
| The controller moves the partition to another writer | Helps only if some writer reaches the leader, and not the deduplicators |
| **A peer forwards the client's connection** | No change to Raft, and it serves every operation of every client |

Only the last was built. The search for a relay runs in the background after a failed dial, so leaving a dead node takes no longer than before.
The relay sends nothing of its own, so the leader's limit on a client's silence still bounds the age of an append. With the leader cut off from
all clients, every partition was committed after 6.8 to 7.1 s in three runs. Without the relay the test timed out after 3 minutes.

## One failed node at peak load

A frozen gateway cost its clients their timeout: an ingest p99 of 10 s. Hedging each slow request was rejected without a trial, because a copy is charged to
the quota and a long query would run twice. The client instead probes a gateway that has been silent for 100 ms, and leaves it only if another one
answers four times sooner. At 650,000 events/s the p99 was then 93 ms.

The first measurements blamed the faults for p99s of 12 to 18 s at 800,000 events/s, even for a frozen metastore member. A timeline showed that they began
60 s after the start, with the first compaction, and that the period without a fault had ended before that. The rate was above the sustained peak. The test
now waits for compaction. Above the peak the largest tenants wait for seconds, and on one slow machine throughput fell from 750,000 to 500,000 events/s and stayed there.

On `f1a304f` the peak was then 650,000 events/s: at 750,000 two of three machines missed without a fault. All 18 cases met the targets at 650,000, with an
ingest p99 of 48 to 144 ms, and 289 ms in a run that had 221 ms before its fault. Later work on ingest moved the peak to about 1,150,000. All cases passed at 850,000, and four of
seven missed at 1,150,000. Three of those began when the node returned, 120 s after the start, and so did the second round of compaction. The test does not
separate the two, and its 20 s without a fault do not cover that round, so the peak may again be overstated. Next: move the fault, and find why an overloaded cluster loses a quarter of its throughput.

The soak had left the requests of a recovery out of its freshness, because the next episode could delay them. It counts them again, and waits for their
probes before an episode of several faults.

## The hour with correlated faults

Seed 501 ran on 8 cores, on `198f59c` without `1e82a0e`: 108,498,952 acknowledged events, 197 episodes, and no violation. Four of 107 single-node
episodes missed a time target, all on a gateway. So did 27 of the 90 with several faults, for which there is no target. That build
lacks the later fixes to `finish-restore` and the writer's comparison of each trim with the stored position.

## A duplicate after a pause

`TestCopyHeldByAPausedNodeForLongerThanTheWindow` stored a request twice in one of six runs of the suite. Its evidence showed one ID with two winners, 34 s apart.
Three checks bound the age of a copy: the gateway's pause detector, the append's timeout and the queue client's. Each read the clock itself, so a pause between
two of them counted for neither. The failpoint stops the gateway exactly there. The test had passed because the heartbeat usually closes the client's connection,
and so cancels the append, before a new connection to the queue is open. The first check's time is now the origin of one deadline, which the queue client compares
with the clock once it has a connection. A later pause silences that connection.

## The misses at the peak

A temporary sampler recorded each process's CPU time and metrics every 2 s. All runs are on 8 cores at 1,150,000 events/s plus 20% resent requests, on hosts whose
speed varied by a third within minutes. So the counts below are small, and a run whose period without a fault missed says nothing about the fault.

The guess had been the returning node's catch-up in the queue or the object store. It was wrong. Eight of eight first runs collapsed before their fault, and
**two of them passed** with a p99 of 0: the driver was a minute behind, and had sent no request of the measured period. The test now requires 95% of the scheduled events.

| cause | evidence | change | result |
|---|---|---|---|
| After any stall of 2 to 4 s the largest tenants lost their credit for good | 1.5 to 3 idle cores, 450,000 to 900,000 events/s, and 9,000 connections per gateway | [Usual shares survive a backlog](pacing.md) | No idle cores in any later collapse |
| A resumed gateway answered health checks, but refused ingest for a second and closed each connection | p99 of 2 to 3 s for all tenants at the return | It closes new connections unanswered | p99 of the episode: 2,109 to 633 ms, and 795 to 34 ms at 850,000, one run each, together with the next row |
| Hedges on a queue that was slow as a whole | 3,000 copies in one stall | One hedge at a time until a later append overtakes | Under 5% of appends in a simulation. A starved gateway still sends 2,000 a second, since it reads replies out of order |
| The client dialed a dead gateway for every second request | The driver went from 1 to 3 cores | It leaves that gateway while another answers | The driver stays at 1 core |
| A gateway's share of the cores was sized for half of the load | The survivor sat at 2.7 of its 3 cores, read replies late, and paced itself | Sized for one gateway fewer | Gateway killed: 96, 1,432 and 8,179 ms before; 39, 80 and 138 ms after. Two more runs before, and one after, collapsed without the fault |

Counting 90% of niced time as spare, so that the pacer would not yield to compaction, gave 89 and 103 ms and two collapses, and was not kept. Without pacing,
four runs with a gateway cut off gave 63, 88, 149 and 2,838 ms, and with it 148 ms and 30 s. That suggests that the pacer still turns a short stall into a long one,
but the runs are too few.

Two runs on overloaded hosts also filled their 24 GB disk, and a third, with a freshness of 121 s, probably did. Compaction needs space for its outputs, so a store that live packs have filled does not free itself.

**Open.** A cut-off gateway collapsed the cluster in two of three runs; once a core was idle while the survivor probably had too few decode slots. They were raised afterwards, and the only run since was overloaded before its fault.
Above the peak the cluster can still fall to 55% of the offered rate and stays there. The driver then takes 2 to 4 cores, mostly in the kernel, for its 16,000
connections, so the two cannot be told apart on one machine.

## A gateway that is cut off

Bug 9 left the first 3 to 4 s slow, because silence does not tell a partition from an election or a slow disk.

| option | why not, or why |
|---|---|
| Refuse after 0.5 s without a reply from any member | A stall of the gateway itself, or of a machine that runs all three members, looks the same |
| **Refuse once TCP retransmits to every member** | The kernel of a slow or frozen node still acknowledges. It needs Linux, and elsewhere the 3 s remain |

The first refusal took 486 ms in one run. At first the gateway still decoded every request before it refused, which took 1.2 cores and the tenant's quota. It now
refuses from the headers, at 0.35 cores.

## The cut-off gateway at the peak, again

With the larger number of decode slots, and the sampler at 1 s, on two 8-core machines. The fault itself passes wherever a core
is idle. The four collapses that we traced began with under half an idle core.

| guess | evidence | result |
|---|---|---|
| Refusals waste CPU | The cut-off gateway took 0.37 cores to refuse half of all bodies, and the driver 0.2 more to send them twice | Right. The client now avoids a gateway for a second after its 503: 0.14 cores, and the driver is back at 0.9. At 1,100,000 events/s the episode's p99 was 2,469 and 699 ms, against 34,333 and a collapse before the fault |
| The pacer turns a stall into a collapse | At 1,200,000 events/s, with compaction every 20 s, two alternating runs each | Wrong. All four collapsed, to 570,000-630,000 events/s, with and without pacing |
| The collapse sustains itself through connections | The driver goes from 0.9 to 2-3 cores with 15,000 connections. A fifth of its profile is `connect`, on machines with 16,384 ephemeral ports, and 8% is the client's watcher of each slow attempt. With 28,000 goroutines the gateway needs 1.6 times the CPU per event | Consistent, but not isolated. The compactors keep about one core throughout, at nice 12 |

A shorter limit on the wait for a decode slot was not tried: an open loop sends each refused body again. A test with the driver on another machine would tell how much of
the collapse is the product's. The first 0.4 s remain, since the gateway waits for a TCP retransmission to every member. A shorter signal would turn stalls of a host into 503s.

**Panels after an election.** One run on 78 cores had slow panels for a second after a controller's election. On one machine, two elections did not reproduce it. With 8 writers
that flushed every 200 ms and 60 dashboards, the p99 of each of the following 5 s was at most 125 ms, against up to 208 elsewhere. A new term starts its listing of the object store and all sweeps at once, which
is a possible cause at 300 writers.

## Repeating the other suites on slower machines

A browser test failed once in CI, so we ran every suite in a loop on 8-core machines. Three of the five failures below were faults of the product.

| failure | rate | cause |
|---|---|---|
| The event list never reached its end | Once in CI | An `IntersectionObserver` reports changes only. If the list was scrolled to its end before a new page was painted, paging stopped. The test now forces that order |
| A metastore member could not listen | 12 of 24 runs | Two harnesses drew ports inside those machines' ephemeral range. They now share the development cluster's code |
| A new API key got 401, not 403, from an admin endpoint | 2 of 22 | Only tenant endpoints refreshed the view for an unknown key |
| The survivor of two lost disks lacked writes | 1 of 22 | The test did not wait until it had them |
| A new cluster never got partitions | Once | Probably [skipped watch events](library-review.md#a-progress-notification-can-overtake-a-new-watchs-events) |

On `ade9b12`, the fault and operations suites then passed five runs each, and the end-to-end, promise and race runs four each, with no failure.
An earlier one-hour soak, with seed 501 on `198f59c`, also passed, with 108,498,952 events in 197 episodes.

## Diagnosing a duplicate

| the copies have | look at |
|---|---|
| Two request IDs | The gateway |
| One ID and two winners | The deduplicators and claim expiry |
| One position in two commits | The metastore |
| One winner, committed once | Compaction, the catalog, or a commit whose writer died before it recorded it |

## Soak runs

200 tenants, 30,000 events/s and three object stores.

| run | acknowledged events | episodes | lost, duplicated or partial requests | missing, corrupt or leaked objects |
|---|---|---|---|---|
| One hour with seed 701, on `4f276ec` | 108,224,540 | 199 | 0 | 0 |
| One hour with seed 702, on `4f276ec` | 108,704,509 | 198 | 0 | 0 |
| 40 minutes with seed 9107, on `ade9b12` | 72,066,641 | 146 | 0 | 0 |
| 15 minutes each with seeds 1201 and 1202, on `cec1267` | 54,525,852 | 102 | 0 | 0 |
| 14 minutes each with seeds 1203 and 1204, on `6ab5dd3` | 51,369,152 | 101 | 0 | 0 |

The last four ran two to a machine, and without DuckDB's check of the files.

The soak also prints the time targets for each episode, over the requests sent during the fault and the recovery. It does not fail on them.
Of the first three runs' 312 episodes with one failed node, 307 met them. Five froze a gateway, and had an ingest **p99 of 2 to 10 s**; one of them, of 40 s, also had a freshness of 41 s. The soak's clients keep sending half of their requests to a failed gateway,
so a frozen one costs them their timeout of 10 s.

## Every role at the peak

`TestOneNodeFailsAtPeak` starts a cluster with three object stores and default intervals for each case, and loads it for 65 s, until compaction runs.
It measures 20 s without a fault, and then a fault of 35 s and the recovery. Where a role has a leader, the leader fails. The load is open-loop:
1,000 Zipf tenants, gzip requests of 250 events from a pool of bodies, and 16 panels a second. The driver shares the machine, and
leaves a silent or refusing gateway as the [command-line client](../docs/cli.md) does.

The hosts' speed varied by a third and more, so these rates were above the peak in **13 of 34 runs**. Those fell behind before their fault, and are left out below.
Above the peak the largest tenants wait for up to a minute, and throughput can fall to 55% of the offered rate. Each figure is the ingest p99 in ms of one run:

| failed node | 1,000,000 events/s: killed | frozen | 1,150,000: killed | frozen |
|---|---|---|---|---|
| Gateway | 61 | 60 | 39, 80, 138 | 69 |
| Queue | 45 | 37 | | |
| Writer | 43 | 78 | | |
| Deduplicator | | 31 | | |
| Metastore | | | 44 | 55 |
| Catalog | | | 29 | 61 |
| Object store | | 142 | 53 | 41 |

The lower rate ran on `6d5f295`. The higher ran on `5e44005` and `5505907`, with all of the gateways' share of the cores given to each. Without a fault the p99 was 30 to 164 ms.
Freshness during the fault was at most 6.9 s, and no query failed. Query workers and compactors were last measured on `c85c1cc`, at 850,000 events/s:
there all 18 cases of killed and frozen nodes passed, with a p99 of 34 to 177 ms.

## Restart of all deduplicators

    go run ./test/scale load-claims --seed 1 --count 80000000        # with --claim-shards 2
    go run ./test/scale load-claims --seed 1 --count 1000 --check 1  # after SIGKILL of both deduplicators

Each shard holds 40 million claims, about as many as one of eight after an hour at 100,000 requests/s. Both shards answered 1.7 to 2.1 s after the kill in three runs,
and after 16 s with empty disks.

## One failed node in the released version

The method is that of [every role at the peak](#every-role-at-the-peak), on VMs with 8 AMD EPYC cores and one disk.
Ingest p99 in ms at 1,000,000
events/s, one run each, with a freshness of at most 5 s:

| failed node | killed | frozen | cut off |
|---|---|---|---|
| Gateway | 30 | | 38 |
| Queue | 47 | 50 | |
| Writer | | 37 | |
| Object store | 36 | 48 | |

The other roles met the [targets](../docs/guarantees.md#time-while-one-node-fails) at 850,000 to 1,150,000 events/s. Runs that
fell behind before their fault, 13 of 34, are left out. **With under one idle core, a cut-off gateway took the p99 to
0.7-2.5 s**, and to 34 s with clients that kept sending to it.

## Testing the checker

`TestCheckerReportsEachDisabledSafeguard` turns off one safeguard at a time, and requires a violation. The checker also fails on any reply with status 500.
