# The writer's cycle

## Problem

A writer owns several partitions and must commit all of its tenants in one pack, because etcd takes 3,500 one-key commits/s but
only 350 with a key per tenant. One partition's backlog, or one partition without a leader, must not delay the others.

## Decisions

**Records wait in the queue, not in the writer.** A streaming reader per partition would pay for many small replies and hold
seconds of data in memory. The writer instead reads each partition once per flush interval, and continuously only while a read
stops short of the end. A read that takes over 200 ms joins the next cycle.

**The quantum is in decompressed bytes.** A 32 MiB request of equal events is a few kilobytes in the queue, so a limit on queue
bytes alone would let one tenant make a cycle arbitrarily long.

**3 s between packs.** Freshness must be 5 s at p99, and the upload (p99 200 ms) and commit follow the wait. Measured at the
baseline: p50 2.1 s, max 3.7 s. Longer intervals give fewer small segments, but leave no room for one slow upload.

**Any doubt restarts from the committed positions.** A rejected commit, an expired lease or a changed assignment discards the
pipeline. That repeats at most four packs of work, and leaves one recovery path in place of one per error.

**Uploads overlap, commits do not.** Up to four packs upload at once, so one slow PUT does not stop encoding, but they commit in
order because each compares the previous position.

**A record that fails is isolated by bisection** and stored verbatim in the pack that passes it. A panic in the encoder counts as a failure.

## A pipeline for each overflow partition

With each role on its own machines ([scale.md](scale.md)), a spike inside its quota took the quiet tenants' freshness p99 from
3.8-4.6 s to 9.3-11.3 s. The gateways' pacing saw nothing, since appends stayed fast. The two writers used at most 2 of their 4 cores.

| cause | why it reached quiet tenants |
|---|---|
| A cycle was divided equally among partitions | The spike had 9, and 4,000 tenants had 6. The backlog of the shared partitions rose from 100 to 250 MB |
| Reading, claiming and encoding were serial, and commits were in one order | Quiet records waited for a large cycle, and then for its upload |
| Each new overflow partition changed the assignment | The whole pipeline drained and started again |

| option | outcome |
|---|---|
| Pace gateways by the writers' lag | Not built. It refuses a tenant inside its quota while writers have idle cores |
| Two pipelines, shared and overflow | Not built. The largest quiet tenants also use overflow partitions, and would still queue behind the spike |
| A pipeline for each tenant | Not built. A partition's reservation changes after its first records, so partitions would move between pipelines |
| A pipeline for each overflow partition, with encoders divided by tenant | Chosen. Positions are per partition, so the commits of different pipelines are independent |

One run each, on the same machines, at 894,000 calm events/s and a spike to 1.49 million. Freshness p99 in the spike, in seconds:

| build | neighbors | largest | others | the spike | its accepted events/s |
|---|---|---|---|---|---|
| `e39959a` | 9.3 | 11.3 | 11.0 | 14.1 | 853,000 |
| `67b7e8e` with this change | 5.0 | 3.7 | 4.2 | 4.7 | 1,238,000 |

The measured peak of that cluster was 1.01, 1.40 and 1.49 million events/s before, and 1.76 and 1.86 million after, with other changes in both.
Putting a shared partition's backlog into the same cycle as the other shared partitions was tried too. The calm freshness p50 rose from 2.5 to 2.8 s, so it keeps a cycle of its own.

More packs cost no CPU that three alternating runs could show. `zorvane dev` on 6 cores at 300,000 events/s took 5.76, 6.16 and 6.19 CPU-s per million events
before, and 5.80, 5.87 and 6.23 after. The writers' part was 0.61-0.64 and 0.59-0.66.

## Bursts

All writers flushed within the same 750 ms, and a partition with more than one quantum got its packs back to back. At 720,000 events/s a
writer encoded for 440-510 ms without a pause, and its newest pack was visible about 0.9 s after the flush began.

Writers now take turns by their index in the view. A partition whose scheduled read stops short of its end is read twice as often, up to four
times per interval, and half as often again once a read fills under 40% of its quantum. That makes about as many packs as before. A shorter
interval for everyone would multiply the small tenants' files.

Three alternating runs of 15 s at 440,000 events/s on 8 shared cores, about 70 probes each: the largest freshness was 4.2-5.2 s before and
3.9-4.0 s after. Ingest p99 was 62-427 ms and 58-79 ms. The compactors' ramp was in the same build, but they start after the load.

| attempt | thousands of page faults in three writers |
|---|---|
| Before | 157-163 |
| A pack's buffer has room for larger packs | 146-207. It is live memory, so the collector let the reads' garbage grow further |
| Each partition also reuses the memory of its previous read | 122, in one run |

The writers' CPU did not change measurably: 0.79-1.10 s per million before, 0.82-0.96 after.

## Awkward data

One tenant may send 8 MiB/s to a shared partition, which is 24 MiB per flush. On a busy machine, that took:

| 24 MiB of JSON with | encoding, s | final merge, s |
|---|---|---|
| times over 30 years | 0.15 | 0.01 |
| empty events | 0.13 | copied |
| distinct tokens in long strings | 0.35 | 1.4 |
| 5 of 1,000 names in each event | 0.74 | 0.18 |
| 100 of 50,000 names | **4.0** | 0.02 |
| only new names | **4.3-5.4** | up to 0.18 |

A new name is about 10 bytes and costs 2 µs, as much as a kilobyte of typical events. So a limit in decompressed bytes does not bound a cycle. One tenant with
600,000 new names a second (6.6 MB/s) took the freshness p99 of 200 others to 11.4 and 12.6 s, in runs of 22 s. Two changes brought that to 3.6 and 3.8 s, and
were not measured apart: the gateway counts 128 bytes per name toward the shared rate, and the writer 256 toward a cycle's limit.

The writer needs the count before it decompresses. A field in the header would need a new record version, which older writers quarantine. But the count is the
body's first varint, and so always lies in the first literal of its S2 block.

Gateways divide the shared rate by their shares of the tenant's decoded bytes. A flood below 8 MiB/s therefore gets the whole rate from each gateway: 65,000
names a second, or 0.4 s of a writer per flush. With more than about five gateways that can still delay a shared partition.

## Saturated CPUs

In a development cluster writers run at nice 6, so on a saturated machine each thread gets a quarter of a gateway thread's time. A second encoder started at 24 MiB, which two
quanta of at most 12 MiB never reach. Freshness p99 with saturated gateways on 3 cores, two alternating runs of 40 s:

| build | events/s | freshness p99, s |
|---|---|---|
| Second encoder from 24 MiB | 623,000 and 670,000 | 8.4 and 6.4 |
| From 20 MiB (kept) | 710,000 and 779,000 | 4.3 and 5.0 |
| From 24 MiB at nice 2, which leaves quiet tenants less protection | 579,000 and 640,000 | 5.4 and 5.0 |

The rates follow the machine's speed, which drifted. The change is not expected to raise them.

With all changes of this period, the peak that becomes visible on 8 cores rose from 0.92-1.40 to 1.65-2.25 million events/s, in three alternating runs. That includes changes to the queue and the gateway.
