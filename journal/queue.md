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

Not tried: `O_DIRECT`, `sendfile` for reads, batching proposals before Raft, and raw system calls beneath TLS. Off loopback the streams
use TLS, so they lack the raw-call saving and pay for encryption. Neither was measured.
