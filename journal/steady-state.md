# The thirtieth day

## Problem

No run had lasted over 14 minutes, so none had reached the half-hour merge, the daily merge or retention under load. The metadata of
30 days had been loaded only into one idle process. [long-histories.md](long-histories.md) has the results. All runs here are single ones.

## Scaling the schedule

A uniform factor of 720 would merge every 83 ms, under the writers' flush of 3 s. So the intervals were 4 s, 18 s and 90 s, and a merge had 4-5 inputs, not
30-48. Files are therefore smaller than real ones, at 29 bytes per event, and their fixed costs weigh more. The driver checks each request
at seven eighths of the retention, after every tier. That check is in the latencies. The compactor's machine was lost on day 38 with its later samples, so CPU is that of days 4-10.
Its replacement cleared 444 waiting jobs in under three minutes. The days of that outage were left with more final files: 247,000 in all, against 227,000.

Nothing failed to level off. Claims looked like a leak for five minutes, but their tables are freed whole, and they swing between 290,000 and 420,000.

## Pacing the upper tiers

Every plan started within 54 s. At full scale the daily plan is a day of nearly every tenant, so compactors and stores would have run at their limit until it ended.
Each tier's plan now starts over half of its own interval.

| 200,000 events/s | compactor's CPU-s per million | its memory | ingest p99 |
|---|---|---|---|
| One pace, 3 days | 1.3-3.3 by 30 s | 1.9 GB | 33-98 ms by the phase of the day |
| A pace for each tier, 42 days | 2.2 by day | 0.8 GB | 39-54 ms |

The first row is short, and its two slow phases came 10-30 s after the merge, so it does not prove that the merge caused them. The price is that minute-tier
files stay up to 15 minutes longer, and hour-tier files up to 12 hours.

The daily merge therefore starts 30 minutes after midnight UTC, where `cda77a7` started it after 20. The day's last minute-tier jobs now start
until 18 minutes past, and the daily plan needs their outputs. No answer depends on a file's tier, and `POST /admin/v1/compact` still merges everything at once.

## Three million entries

Members had 2 cores, shared with a queue node. The objects were hard links to 720 files of 1,000 events, on one store.

| finding | cause | change | gain |
|---|---|---|---|
| A starting member stalled writes on the others for 4-15 s at a time, leases expired, and it served after 3 minutes | etcd's `HashByRev` holds the shared read transaction. The member also hashed before it asked, so rounds timed out and began again | A hash of our own, in chunks of a concurrent transaction, on all members at once | A member's restart takes 29 s, and no probe notices it |
| Restart of both catalogs: 30.4 s of freshness, scans of 29-41 s | One member served each scan, at 6 µs a key | Sixteen ranges, over all members | 27.4 s; scans of 16-30 s |
| An inventory cost entries times locations, found by reading | Each entry was looked up in each listing | Only entries that need a repair are | Not measured. The first version forgot copies in a second zone |

`UnsafeForEach` would still block reads. `UnsafeRange` counts buffered keys toward its limit and so skips keys, unless the store commits first.

Left as it is:

- A restore takes about 190 s: 65 s to download 618 MB, 87 s for the members' start, in which etcd builds its index more than once, and the catalogs' scan.
- `count(*)` over 289,494 files met its 5-minute timeout, at about 950 files a second on one worker and one store. Every file is opened, though the listing has its row count.
- The `object-store` role could not list 3 million objects in one directory, so no inventory finished.

## Ten times the entries

The metastore is the first limit: its start, a catalog's start and a restore are all linear in the entries. One simulated day at 150 million events/s:

| final file size | entries a day | in 30 days | rewrites per event |
|---|---|---|---|
| 512 MiB, as now | 540,000 | 16.2 million | 1.39 |
| 2 GiB | 173,000 | 5.2 million | 1.82 |
| 4 GiB | 70,000 | 2.1 million | 2.28 |

So 4 GiB keeps today's metadata, for 64% more rewrites. It is not built: a compactor holds a merge in memory, which would be 12 GiB, so it needs streaming merges and multipart uploads first.
