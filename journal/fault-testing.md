# Fault testing

Every component had unit tests and most had a simulation, but nothing ran the real processes together under faults. The harness is
described in `docs/fault-testing.md`. This page records how its mechanisms were chosen and what it found.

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
| 9 | A gateway that was cut off from the queue held every request for 3 to 4 s before its 503 | The soak's report | After one such failure it refuses at once until a leader answers. The first seconds remain slow: refusing sooner would turn every election into 503s |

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
  miss their pings and lose their jobs, so **compaction can stop under sustained CPU saturation**. The suite runs two clusters there.
- The test of regular compaction through failovers waited for the file count to fall. On a loaded machine each commit took longer than its
  100 ms window, so every pack was compacted alone and the count never fell. A sleep of 150 ms per commit reproduced it. Three packs are now
  committed before the controller starts, and the test also waits until no writer's pack is listed.

## Open: one duplicate that is not explained

One run of the suite had 24 clusters at once, beside a soak and other tests, at a load average of 500. Four tests failed.

- `TestFullMetastoreRefusesAndDrains` found **one request of one event stored twice**, in queries and in the files. Its data was not kept.
- Two tests timed out waiting for orphans to be deleted. The likely cause is that the sweep pauses for 20 times its own duration.
- The run without the metastore's gate lost nothing, so the checker had nothing to report. That recurred with eight clusters. The likely cause
  is that the kernel retransmitted the killed members' entries once the partition healed. The scenario now restarts the lagging member first,
  and six runs of six reported the loss.

The duplicate has one known possible cause, in the driver. This is the only test with keyless requests of one event, and one timestamp
in a million is a whole second. Such a body does not identify itself, so each copy is rightly stored. That has a chance of about 1% per run,
which is too low to accept as the explanation. The driver now avoids those timestamps, so a second occurrence would be the product's.
Reading the claim, read and encode paths found no other cause, and 538,809 one-event requests that were each sent twice, with the same
flush interval but without a full metastore or that load, were each stored once. Next: repeat that test under such load with `-fault.logs`, and keep the files.

The suite now runs at most eight clusters at once. That limit was set because of the load, before these results were known; it also lowers the stress.
