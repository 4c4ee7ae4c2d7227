# Deduplication

## Problem

Clients retry, and gateways hedge to a second partition because a Raft election takes 1-2 s against a promise of 300 ms. So
copies of one request lie in different partitions, owned by different writers. Exactly one must be stored, at up to 100,000
requests/s, for an hour: 360 million requests.

## Options

| option | figures | verdict |
|---|---|---|
| An ID per event | 16 B x 15M/s = 864 GB an hour, nearly the stored data itself | Too large |
| Pin a request to one partition and deduplicate in its writer, as Husky does | No extra hop | No failover during an election, and a burst cannot spread for minutes |
| Request IDs in the commit transaction | etcd does 3,500 one-key commits/s and 350 with 100 keys, so about 35,000 keys/s; 3 million keys take 1.3 GB per member | Misses the rate by 3x and the size by 100x |
| Claim before the acknowledgement | One more fsync round on the 300 ms path | A claim whose append then fails would lose the retry |
| **Claims by writers, in queue partitions of their own** | 28 B per request, batched per writer cycle; 0.08-0.10 of 10.3 CPU-s per million events at the baseline | Chosen |

A claim names a position that is already durable, so a loser can be skipped while the winner is still queued.

## What changed from the first design

**Ticks are not in the claim log.** The first design logged ticks in every shard, so that replicas would expire claims at the same
log position. That is not needed: a replica that learns late of an expiry only suppresses duplicates for longer. Expiry is
therefore a plain trim of the claim log, and the ticks are one metastore record under the controller's fence. A deduplicator knows nothing about time.

**The index keeps losers too.** With only winners, a replica rebuilt after a trim takes a logged loser for the winner, omits a
later claim of that request, and forgets both when the loser expires, while the later one's window is still open. With every
logged claim in the index, the answer is a function of the untrimmed log alone. A claim that already has a winner is not logged, so
losers enter the log only in a race, and a client that repeats one request for ever cannot extend its window.

**A seal names no successor.** The successor is the shard's next partition by ID, on which all views agree.

## The index

Open-addressing tables in log order, each sized by the live claim count up to 4 million slots of 32 B. A full table is written
once, sequentially, and then only read. A 16-bit tag per slot stays in memory, 2.7 B per claim, so a new request reads no slot.
A writable mapping was rejected without a trial: random inserts dirty every page between two writebacks, and a full disk is a SIGBUS.

`go test ./internal/ingest/dedup -bench Index`, lookup and insert of new requests, one core of a loaded machine:

| claims in the shard | ns per claim |
|---|---|
| 15 million | 1,810: 82% lookup, 7% insert |
| 45 million, one of 8 shards after an hour at 100,000/s | 3,270 |

A lookup costs one cache miss per table. That is 0.65 cores for both replicas at the target rate, against about 5 for the
HTTP handling of the same requests, so it was left alone. More shards lower it in proportion. A reload only inserts.

## Restart

Four deduplicators with 420 million claims took 55 s to restart, and writers wait for them. The busiest read 8.8 GB of log and wrote 13 GB of
tables in that time, so it was probably bound by the network or the disk. Its full tables were unlinked files, which every start wrote again.

| option | verdict |
|---|---|
| Faster inserts, by prefetching or a denser table | Not built: the bytes moved stay the same |
| Load the preferred replica of each shard first | Not built: at most a factor of 2 |
| **Keep the full tables as named files** | Chosen. A start reads 2.7 B of tags per claim, and the newest table's range of the log |

A kept file is a new way to get a wrong answer, from an old disk, another cluster's directory or a flipped bit. So a table now ends at a record
boundary and stores that queue position, whose checksum is chained: a read from it succeeds only if the log has the same history. Slots have a
checksum per KiB, checked when one is read, so a start does not read them. They are read with `pread`, because with `mmap` a bad sector would
now be a SIGBUS at every start. A failed check removes the file, and the reload reads only that range.

80 million claims in two shards on one 8-core VM, from SIGKILL of both deduplicators to the first answer of both shards:

| | page cache kept | page cache dropped | empty disks |
|---|---|---|---|
| Before | 13.1 s, 9.6 s | 11.0 s | the same |
| After | 2.1 s, 1.7 s | 2.0 s | 16.4 s, in one run after the cache was dropped |

800,000 sampled claims still had their winners. The run with 420 million claims was not repeated.

## Evidence

- 150 seeds in fake time race copies through two replicas that restart, while appends are delayed, lost or unacknowledged and the
  shard moves. Every answer for a request names one winner.
- 300 seeds of ticks, retries and stalled writers: no claim expires while a copy from its window is uncommitted or can still arrive.
