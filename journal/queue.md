# The queue: multi-Raft with one WAL per node

## Problem

An acknowledgement needs fsync on a majority, at an ingest p99 of 50 ms, with hundreds of partitions per node. CPU per event is the
product's headline figure, so the goal was 150 µs per 12 KB append over all three nodes.

## Options

Prototypes at 7,500 appends/s of 8 KB, on one shared machine:

| system | p99 | CPU per append | failover | notes |
|---|---|---|---|---|
| JetStream, fsync on | 421-1,173 ms | 578-879 µs | 4-9 s | Skipped an acknowledged message after a flipped bit; diverged after a disk rollback |
| Dragonboat, Pebble | 227 ms | 827 µs | 1.1-3.5 s | Wrote 11 bytes per payload byte |
| etcd's Raft library, one WAL | 44-59 ms (one run 411) | 355-472 µs | 1-2 s | Had no recovery, catch-up or flow control |

We built on the Raft library. [queue-rejoin.md](queue-rejoin.md) covers lost disks.

## Decisions

**Payloads stay outside the Raft library.** Version 3.7 clones every proposed entry, and reads entries back synchronously to apply
them and to catch up a follower. So an entry holds only a command, one byte for a plain record. The payload is copied once into the
WAL's buffer, and the sender attaches it to a message from that buffer or from the file. The state machine then needs no I/O, a slow
follower pins no payload in memory, and live replication, catch-up, repair and log copying share one path.

**A large record is several Raft entries.** The first design chunked only below Raft, in wire frames and on disk. That protects other
partitions, but a Raft log commits in order: an append behind a 32 MiB entry in the same partition waits for all of it, about 250 ms
at the 130 MB/s that our target disks sync. That figure is computed; the variant was not built. Instead each 256 KiB fragment is an
entry, and only the last one creates the record, at one offset. The client keeps at most 2 MiB per tenant in flight on a connection.
With 32 MiB records going to the same partitions, p99 of small appends was 27-28 ms, the same as without them. The price is in
trimming, which must keep early fragments of later records: the leader computes the safe index and puts it in the trim command.

**Our own election timer.** The library's timer draws from a global random source, which rules out a deterministic simulation, and
needs every group ticked. One heartbeat per pair of nodes replaces it, and says whether the sender hears the recipient, so that a
leader that can only send is replaced. A closed connection counts as silence at once. Three idle nodes with 512 partitions use 0.05
cores (prototype: 0.20), and a killed leader is replaced in 0.2 s (prototype: 1-2 s).

**Data and claims are two engines** with no shared lock, WAL or connection. That was less code than priorities within one.

**Every segment starts with a checkpoint,** so segments are reclaimed in any order, and a lagging partition's entries are rewritten
out of sparse ones. Reclaimed files become spares, which are also the reserve that lets trims be written on a full disk.

## CPU

The first version took 918, 338 and 209 µs per append at 1,000, 4,000 and 8,000 appends/s. That is about 0.8 cores of fixed cost plus
105 µs per append. We had expected payload copies and Raft's allocations to dominate. The profile instead had 27% in context switches,
10,000 per second and node: Go's monitor thread took 19% and its scheduler 20%, against 10% for writing and syncing the WAL.

Single 3 s runs at 4,000 appends/s, on a machine with a load average of 14-31. Runs of one build differed by up to 20%, so the small
steps are not established.

| change | setting | before | after | p99 after |
|---|---|---|---|---|
| `GOMAXPROCS` 4 to 1 | first version | 356 µs | 277 µs | 18 ms |
| Socket calls as raw system calls, which do not wake the monitor thread | `GOMAXPROCS=4` | 356 µs | 298 µs | 15 ms |
| The same | `GOMAXPROCS=1` | 277 µs | 245 µs | 18 ms |
| The client writes every 5 ms, not 2 ms | `GOMAXPROCS=1` | 245 µs | 229 µs | 20 ms |
| Linger 10 ms, not 5 ms | `GOMAXPROCS=1` | 229 µs | 171 µs | 28 ms |

All but the first are defaults. With `GOMAXPROCS=2` the result is 198-212 µs at 4,000 appends/s and 150-156 µs at 8,000; with 1 it is
128-136 µs at 8,000. **The goal is met only from about 8,000 appends/s.** About 0.4 cores remain fixed, because each round wakes
threads on three nodes however little it carries. In the last profile the monitor thread still had 15%, probably woken by `fdatasync`
and file reads, which do block. Socket calls had 20%, the WAL 15%, and the state machine with Raft 22%.

Two savings were in from the start and were not measured alone: followers are not told of a new commit index until the next append or
heartbeat, and segment files are recycled.

Not tried then: `O_DIRECT` (see below), `sendfile` for reads, batching proposals before Raft (see below), and raw system calls beneath TLS. Off loopback the streams
use TLS, so they lack the raw-call saving and pay for encryption. Neither was measured.

## One Raft step per read

Each append was its own proposal, message and acknowledgement, although a gateway writes several at once. At 10,000 appends/s of one event, handling these on leaders and
followers was 35% of the queue's profile. A leader now proposes the whole records of one socket read together, per partition and up to 64 KiB. Fragments and commands
first flush what is staged, because they depend on the end of the log.

| measured on | before | after |
|---|---|---|
| One node against the other two in the same cluster, CPU s | 1.65 | 1.33 and 1.35 |
| The queue at 10,000 requests/s of one event, µs per request, three alternating runs on 8 cores | 64, 68, 70 | 50, 54, 56 |
| At 8,000 requests/s of 10 events on 32 cores, s per million events | 5.7, 6.9, 6.3 | 6.2, 6.1, 5.1 |
| At 400,000 events/s in requests of 250, the same | 0.95, 1.09, 1.00 | 1.15, 1.08, 0.87 |

The last two rows establish nothing: the machine's speed drifted, and at 250 events a read rarely holds two records of one partition. The simulation now sends
every sixteenth step as a batch of mixed requests, and passed 300 further seeds.

## Stalls of the WAL

On 24 cores and one disk, noisy scenarios took the quiet tenants' p99 to 1,200 ms ([pacing.md](pacing.md)). The guess was that the disk was saturated, and that
nothing in the queue could help. It was wrong. A temporary build timed each group commit's `write` and `fdatasync` separately, beside the disk's counters:

| observation | figure |
|---|---|
| Time in `write`, while the WAL grew on a new VM | 2.0-2.3 s per second over three nodes, for 170-250 MB/s: about 10 ms per MiB |
| Time in `fdatasync` in the same seconds | 0.5-0.6 s |
| Time in `write` to recycled files | 0.4-0.9 ms per MiB |
| What the disk takes, in writes of 1 MiB by three threads, each synced (three VMs) | 0.7-1.3 GB/s to new files, 1.0-2.3 GB/s to reused ones, with or without `O_DIRECT` |
| A synced 4 KiB write while three threads unlink files of 32 MiB (ext4 with `discard`) | Up to 18-66 ms, against 1 ms |
| `fdatasync` while the object store reads 100-300 MB in a second | 30-48 ms |

A spike makes the backlog grow, the WAL takes new files, and their page cache is memory that the host has not supplied yet. The flusher then managed 100 MB/s,
batches grew, and their buffers took more fresh pages. That is also why the stall came and went: a machine that has run the load before has cheap pages.
The object store's reads got a limit of their own ([docs/formats/bucket.md](../docs/formats/bucket.md#requirements)). The metastore and the deduplicators write too little to show in these traces.

| option | outcome |
|---|---|
| Fault in the spare files' pages in the background | Not built. It pays for all three copies, and one thread supplies less than a spike needs |
| `O_DIRECT` alone | Writers read each record 3 s later. From the disk that cost 2-3 times the bytes, and raised the slowest sync from 9 ms (24 with steal time) to 28-52 |
| `O_DIRECT`, and a cache of the leader's copy | Chosen. A third of the memory, reused within seconds, and faulted in by another goroutine. It is outside the Go heap, where it would have doubled |
| Padding batches to blocks | Not needed. The writer keeps the last partial block and writes it again, as the page cache did, so the format is unchanged |
| Priority, or a WAL of their own, for shared partitions | Not built. The largest quiet tenants use overflow partitions too, and one disk serves both in order. Bounding the bytes in flight was enough |

On 24 cores with `--peak-rate 3300000 --tenants 1000 --duration 12s`, three alternating runs each. "After" has direct I/O, the cache, paced removals, rounds in phase at
10 ms, and a limit on the object store's reads (for `awkward`, both builds have one). Neighbors' ingest p99 in ms, calm → noisy:

| scenario | before | after | slowest group commit before, ms | after |
|---|---|---|---|---|
| `ingest-weights` | 74 → 511 (the VM's first run), 30 → 32, 31 → 44 | 26 → 29, 23 → 34, 24 → 38 | 494, 17, 21 | 17, 15, 22 |
| `awkward` | 79 → 84, 33 → 73, 30 → 51 | 30 → 42 (the VM's first run), 82 → 134, 25 → 32 | 57, 22, 30 | 81, 70, 13 |

The host took up to 37% of the CPU time in parts of four `awkward` runs, all but the first and the last of "after", so that row shows only that a new VM no longer stalls.
In `ingest-weights` the noisy tenants got 2.5-2.9 million events/s, where they had got 0.9-2.0. The writers then fell behind, and a quiet group's freshness passed 5 s in two runs (one before).

Each change by itself, on 8 cores:

| change | measured on | before | after |
|---|---|---|---|
| Direct I/O and the cache | The queue's CPU over the gateways' at 200,000 events/s, three alternating runs. The machine's speed varied by 70%, hence the ratio | 0.56-0.67 | 0.54-0.59 |
| A prefetch of 512 KiB in place of the kernel's 8 MiB | Slowest sync at 500,000 events/s with a cache of 4 MiB, ms | 28, 52 | 30 (with steal time), 16 |
| No readahead at all; not kept, since each record would wait for a network disk | The same | | 10, 17, with five times the reads |
| A window of 1 MiB per tenant, not 2 | p99 of small appends beside one tenant with records of 4 MiB, ms | 47, 48 | 28, 28 |
| | Beside eight | 360, 500 | 265, 227 |
| One window of 2 MiB for all fragments | Beside eight | 309-389 | 53-68 |
| One of 1 MiB (kept) | Beside eight | 309-389 | 30-36 |

The heavy tenants got 340-620 MB/s in every one of the last four rows, so the larger windows had bought only queueing. Not measured by themselves: removing one file
at a time, and the limit of 8 MiB on what a follower takes before a sync. With 64 MiB, a node that caught up could refuse its own appends as overload.

A cluster whose writers committed nothing was loaded and lost power three times, the first with the release. All 32,009 acknowledged requests were then stored once.
That shows the upgrade and the handling of partial blocks. It cannot show a missing `fdatasync`, because the emulated power loss keeps direct writes.

## Bytes on the device

Three replicas share a development cluster's disk, so we looked for write amplification. Over 56 s at 1,050,000 events/s and 20% resent requests, on ext4 with `discard`:

| measure | result |
|---|---|
| Records of one node, with their headers | 3,372 MB, or 48 bytes per event |
| What that process wrote to the device | 3,396 MB: 0.7% more, which is one rewritten block for each of 100 syncs a second |
| Relocated entries; zero fill | None; none, since files are allocated and reused |
| Discards of all roles | 80 MB |
| The device | 17.5 GB, of which the three WALs were 58% and the object stores, with two copies and compaction, 41% |

There is nothing to remove. Only smaller records would write less. A writer's packs took about 52 bytes per event and copy, more than the queue's record.

## Rounds in phase

The calm p99 was 30 ms with syncs of 1-2 ms. The roofline is about 4 ms: decoding, four hops on loopback and one sync. The rest was three timers in a row, each up to
2 ms late: the client's 5 ms, the leader's linger of 10, and a follower's linger of 10 again.

| option | outcome |
|---|---|
| Followers sync at once | Not built. Three fsyncs per round in place of one, at 0.4-0.7 ms of CPU each |
| Rounds aligned to the wall clock | Failed earlier, because timers are late ([ingest-speed.md](ingest-speed.md)) |
| A peer's entries start a round that is half due, and the sync waits 1 ms for the other leaders | Chosen. It needs no clock and no message |

At 200,000 events/s on 8 cores, three alternating runs of 12 s. CPU is the queue's over the gateways':

| build | linger, ms | p50, ms | p99, ms | CPU |
|---|---|---|---|---|
| Before | 10 | 18-19 | 29-34 | 0.56-0.67 |
| Direct I/O | 10 | 18-19 | 30-32 | 0.54-0.59 |
| And rounds in phase | 10 | 11-14 | 19-25 | 0.57-0.67 |
| | **15** | 14-16 | 25-29 | 0.50-0.58 |
| The same, and clients write every 8 ms | 15 | 15-18 | 28-31 | 0.48-0.56 |
| | 20 | 16-20 | 29-34 | 0.44-0.51 |

I had expected rounds in phase to be cheaper, since their wake-ups are close together. At the same linger they cost 12% more, which was not diagnosed.
The default is 15 ms, which improves both figures. With 20, a client that sends one request at a time would get 50 replies a second.

**The fixed cost remains.** At a linger of 10 ms a node made 1,750 context switches a second, at 95 µs of CPU each, and per round 12 reads (half of them find nothing), 6 writes,
8 polls, 4 futex calls, 3 sleeps of the monitor thread, one `pwrite` and one `fdatasync`. The profile is flat: sockets 19%, the scheduler 22% and its monitor 5%, the WAL 16%, Raft and the
state machine 18%. A development cluster uses no TLS. Raw system calls for the disk would save part of the scheduler's share, but a stalled disk would then stop heartbeats
and the collector. Asynchronous I/O with `RWF_DSYNC` would not, but the fault suite could no longer delay or fail a sync. Neither was built.

All together, in the queue's own benchmark, three alternating runs on one VM: CPU per append went from 720-830 to 550-587 µs at 1,000 appends/s, from 255-285 to 212-229
at 4,000, and from 197-200 to 175-188 at 8,000. The p99 went from 26-29 to 23-26 ms.

## A node's return under load

`TestOneNodeFailsAtPeak` on 8 cores, with direct I/O. The ingest p99 of the whole episode, and of the largest tenants in the worst 5 s after the return, in ms:

| events/s | fault | build | episode | after the return |
|---|---|---|---|---|
| 700,000 | down; pause | linger 10 ms, no limit of 8 MiB | 32; 74 | 44; 134 |
| 850,000 | down | linger 10 ms; 15 ms | 127; 66, and 183; 419 before the fault | 445; 127 |
| 1 million | down | linger 10 ms | 1,123, and 1,796 before the fault | 780 |

Six more runs at 850,000 and 1 million, with either linger, had fallen 12-60 s behind before the fault, with the CPUs saturated. In a seventh the driver ran out of descriptors. So the
return itself no longer stands out, and catch-up traffic got no priority of its own. There is no run of the earlier build on these machines.

## Rejoining and generations

- The two other members have elected a leader and committed an entry without it, and it has caught up to that entry.
- If they have no majority: it has heard from both, and has copied the newest of the three logs. A corrupt entry that only one log has is dropped
  if no intact entry follows it. If another member's disk is empty too, the partition waits.

This is safe while at most one member of a partition at a time has lost synced data. Beyond that, offsets are reused:

1. Whenever a majority of members has restarted, records get a new, random *generation*. Commits record each generation that they cover.
2. Within 5 s, the controller finds that the partition does not continue its committed position. It seals the partition, and moves the
   position back to the first record of a generation that was never committed.
3. A writer commits the rest, and a new partition replaces this one. `zorvane status` warns of the loss for a day.

## The queue by itself

    GOMAXPROCS=4 go test ./internal/queue/server -run '^$' -bench . -benchtime 1x -queue.duration 3s

Three processes with `GOMAXPROCS=2` on an 8-core AMD EPYC VM with a shared host, one disk and plain TCP on loopback. The load is open loop, with 12 KiB records
from two clients into 24 partitions. CPU is the sum of the three nodes, and includes reading and trimming every record. Ranges cover three runs.

| appends/s | CPU per append | p50 | p99 |
|---|---|---|---|
| 1,000 | 550-587 µs | 13 ms | 23 ms |
| 4,000 | 212-229 µs | 15-16 ms | 25-26 ms |
| 8,000 | 175-188 µs | 16 ms | 26 ms |

The rest is from one run on each of two such VMs. The first three rows are for 1,000 appends/s.

| measure | result |
|---|---|
| p99 while another tenant sends 32 MiB records to the same partitions | 23-30 ms |
| p99 while another tenant saturates the queue with 4 MiB records, at 350-430 MB/s | 29-41 ms |
| The same with eight such tenants, at 390-540 MB/s | 26-37 ms |
| Idle CPU of three nodes, 12 partitions | 0.04-0.07 cores |
| Idle CPU of three nodes, 512 partitions | 0.07-0.10 cores |
| Longest gap between acknowledgements when the leader gets SIGTERM | 58-61 ms |
| The same with SIGKILL | 218 ms |
| The same with SIGSTOP | 1,010-1,120 ms |

At 200,000 events/s, each 5 ms more of `--linger` adds 4-5 ms to the p99 and saves about 13% of the queue's CPU.

## Faults that need no operator

A node with a stalled disk hands over its leaderships. A corrupt entry is fetched from another member. A node that only
its peers can reach is used through one of them, after about 6 s.
