# Compaction and the catalog

Figures are single runs on a 32-core virtual machine that other work loaded to 15-40, unless they are marked as arithmetic.

## Problem

Writers commit a file per tenant and table every few seconds. That must become under 3 million entries in 30 days, and few files per dashboard
query. But one merge cost about 1.1 µs per event in the prototypes, against a budget of 6-7 µs for all ingest, so each rewrite matters. A forced
compaction of 4,000 tenants must also finish in seconds, with GETs of 25 ms and PUTs of 60 ms.

## What a swap replaces

| option | result (arithmetic) |
|---|---|
| Whole packs only | Simple, but a job must then take all tenants of its packs. A forced compaction that leaves one file per table is one job on one compactor |
| Rewrite the input entries without the merged segments | 16 jobs over 500 packs with 20 KB entries write 160 MB to etcd |
| **A second key per pack with the removed items** | The same swaps write under 1 MB, since packs are in tenant order and a job removes one run |

Comparing each input would add up to 2,048 comparisons per swap. Instead every swap compares and writes one key, and the controller computes each swap
from an index that has applied the previous one. That serializes swaps, which costs nothing at the simulated 3.7 per second.

The first design voided a job if any input had gone. A tenant with a retention of seconds would then have voided every shared job, and stopped compaction
for all tenants. Now only that tenant's outputs are dropped.

## Tiers

Three rewrites must span 2 s to a day, a factor of 43,200. A query over the last day reads up to the sum of the three fan-ins, which is least when they
are equal, at 35. One minute, half an hour and a day give 30 + 30 + 48 = 108. With an hour in the middle it is 30 + 60 + 24 = 114, and a query over the
last hour reads 30 more files (arithmetic). So the hour tier uses half hours.

Windows are aligned and dated by the clock log. The plan is then a function of the entries alone, and a new controller needs no handover.

Simulated with the real planner at 15 million events/s:

| | 64 minutes, real intervals | 30 days, 3-minute packs and 15-minute rounds |
|---|---|---|
| entries | peak 36,437 below the final tier | 2,113,267 |
| files | peak 801,140 below the final tier | 2,288,654 |
| rewrites per event | 1.75 | 1.73 |
| bytes read per input byte | 1.001 | |
| GETs, PUTs, swaps per second | 961, 16.7, 3.7 | |

The month at real intervals would be 390 million writer packs, so it runs coarser. Its rewrite count is therefore low: it has no minute-by-minute merges.
Both runs predate the rule that encodes a lone segment once, which affects only tables with one file per window.

Ordering jobs by tenant name makes each job read one range of each pack. At 300 writers, though, a range of names touches all 9,000 packs of a minute,
about 15,000 GETs/s (arithmetic). Grouping packs by uploader or dominant tenant first gives the 961 above.

## Forced compaction

It goes straight to the final tier and relabels compacted files of 4 MiB or more. In a run of a few minutes, a large tenant's events are thus encoded once and
a small tenant's twice. **That is fewer rewrites than a month of steady state**, where an event of a mid-sized tenant has two and one of a small tenant three.

On a development cluster with three object stores, the `s3` profile, 4,000 tenants and 150,000 events/s that continued during the call:

| case | duration |
|---|---|
| after 75 s, 11.2 million events | 4.6 s, including the wait for the writers |
| one of two compactors frozen | 8.9 s |
| one catalog frozen, each in turn | 2.9 s and 6.1 s |

Compactor CPU up to the end of the first call was 1.9 µs per event. `Merger.Merge` was 74% of the profile and system calls 8%.

Mergers were first kept in a `sync.Pool`, which is empty again by the next round. Growing their buffers was 21% of merge CPU. With a plain stack it is 5% of
the compactor's, and the whole run above went from 2.83 to 2.43 µs per event (one run each, five forced compactions).

I assumed that a lone segment could always be copied. But fresh segments have a cheap encoding and no token filters, so it is now encoded once.

## Catalog

**Snapshot.** The store's revision also advances for keys that the catalog does not watch, so waiting for it needs a progress request per read. Instead every
entry transaction writes one head key, and the snapshot is that key's revision: one GET, and a revision that the watch is certain to reach.

**Locking.** A table's files are a persistent list of chunks. A listing copies one header under the lock, so a large tenant blocks neither the watch nor others.

**Listing 289,850 files** from 3 million entries:

| change | real etcd, mean | index only, range of 12 |
|---|---|---|
| one CBOR message with fixed-size records | 514 ms | |
| frames streamed over HTTP, varints, interned locations | 259 ms | 146-240 ms |
| gather 512 files before encoding them, to overlap cache misses | 257 ms and 154 ms in two runs | 72-207 ms |

The target of 50 ms is missed for this tenant. What remains is three cache misses per file in the catalog and a 39 MB result in the client. The next step would
be for the client to cache sealed chunks, which never change.

**Start.** Loads took 19, 24 and 30 s as the machine's load rose. Building the index in revision order took 8 s of that, in random memory accesses. It now visits entries
in allocation order and sorts only the references. The one load since took 21 s, which does not separate the gain from the noise.

## How many cores a compactor uses

In runs of 15-30 s, page faults were 38-40% of a compactor's CPU, and 18% in a run of 70 s. A forced compaction started two more jobs than cores, each with about
50 MB of inputs and outputs, and a merger on every core, each of which grows 90-180 MB of buffers. All of that served a second or two of work.

Now a compactor starts with two jobs and one merge, and adds half as many again after every 3 s in which work had to wait. A regular round also takes one core
for longer, in place of all for a moment. The price is time: by arithmetic, 30 s of merges on five cores finish in 11 s, not 6.

Three alternating runs of 15 s on 8 cores, with five processors per compactor as on 32 cores:

| events/s | interval | thousands of page faults, before | after | CPU-s per million, before | after |
|---|---|---|---|---|---|
| 300,000 | 1.5 s | 271-278 | 156-178 | 1.64-1.82 | 1.26-1.55 |
| 440,000 | 3 s | 349-367 | 148-192 | 2.24-2.84 | 1.40-1.43 |

**One queue for merges.** The ramp was first a semaphore behind the fair scheduler, which had a slot for every core. So up to one merge per core passed the scheduler and then
waited in order of arrival, and weights had no effect until the ramp had ended. The ramp now changes the scheduler's own number of slots. `BenchmarkForcedCompaction`
took 2.9, 2.4 and 1.5 s before and 2.8, 2.0 and 1.8 s after, alternating on 12 busy cores, which shows no difference.

**Buffers by position.** A merger kept its buffers by a column's position, and fields come in another order in each row group. With long messages every position in turn
grew tens of megabytes, until the whole set was dropped as too large. A warm merger allocated 3-261 MB per merge of 37,500 events, with a median of 136. A large
dictionary now takes the largest buffer that another position hardly uses, and a merge allocates about 1 MB. At 60,000 long messages/s, three alternating runs took the
compactors from 35.5-40.1 to 30.0-34.1 s per million, and from 500,000 to 345,000 page faults.

A merge is not interrupted. The slowest data that we found, strings of distinct tokens, takes 60 ns per byte, so one merge of 512 MiB holds a core for about 30 s. Others wait 3 s for the next core.

## The planner's rules

- An event is re-encoded at most three times.
- A table with 512 MiB in the minute and hour tiers merges to the final tier at once. Any merge of 256 MiB is final.
- An output of 4 MiB or more is an object of its own. Smaller ones share packs of up to 32 MiB.
- A lone segment is copied as bytes, or only relabelled if it has its own object. It is merged once, to gain token filters and be clustered,
  when it leaves the minute tier with 700 rows or more.
- Rows whose `_time` is far from the others go to a second file.

The controller sends jobs of up to 128 MiB, or one larger merge, to `zorvane compactor` nodes in weighted fair order. The jobs of
one round start evenly over 90% of `--compaction-interval`, or half of a higher tier's interval, so the load is steady. A compactor
reads, merges and uploads. The controller checks row counts and commits the swap, so queries see the inputs or the outputs, never both.

## A simulated month at the target scale

Single runs on a 32-core AMD EPYC virtual machine that other work loaded to 15-30.

**Planner at the target scale**: 4,000 Zipf(1.1) tenants, 15 million events/s, 300 writers, 22 bytes per event, simulated. The month takes 20 minutes.

    go test ./internal/controller/planner -run '^$' -bench TargetScale -benchtime 1x -timeout 1h

| run | entries | files |
|---|---|---|
| after 30 days (855 TB) | 2.11 million | 2.29 million |
| peak below the final tier, in 64 minutes at the real intervals | 36,000 | 0.80 million |

Entries stay under 2.15 million. Files peak at up to 3.1 million, the sum of the two rows. An event is rewritten 1.7 times on average. Compaction makes
3.7 swaps, 960 GETs and 17 PUTs per second. The median table has at most 63 files below the final tier during that hour.
