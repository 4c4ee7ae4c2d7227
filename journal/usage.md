# Usage that can be billed

## The problem

The only usage was the gateways' counters. They restart with their process and count each retry, so a rolling restart took a tenant's `accepted_events` from
532,803 to 5,100. A deleted tenant had none. The design size is 40,000 tenants for 13 months, at 450 commits a second: 460 million hourly rows.

## Where the counts come from

| option | why not, or what it costs |
|---|---|
| Gateways report what they acknowledge | Retries, hedges and lost replies make that differ from what is stored. Only a writer knows which copy won |
| A counter key for each tenant in the commit's transaction | About 130 more writes in each commit, and conflicts between writers |
| Sum the files' row counts when asked | Compaction mixes hours, and expiry and deletion remove the evidence |
| Follow the metastore's watch | The history is compacted within minutes, so a controller outage would lose commits |
| **Sizes in the writer's entry, summed up to a watermark** | One varint for each segment. The row counts were there already |

None of the others was built. With a watermark, an entry must not disappear before it is counted. There were three ways to ensure that:

1. The swap that deletes an entry first stores its usage. That makes retention and compaction depend on one more upload, also when the store is full.
2. That swap copies the usage into a record in the metastore. At full size that is about a megabyte a minute beside the commits, and a third place that a listing must read.
3. **The entry stays, empty, until the watermark passes it.** No other task waits, and the change to the swapper is one condition.

With that condition removed, the simulation in `internal/controller/metering` fails at its first seeds. Every fault test now ends by comparing usage with the listed files.

A record has its request's size and event count, and is billed in proportion to its remaining rows. So the writer's removal of duplicate events, a quarantine replay
and a drop rule need no code of their own. Exact sizes for each event would need a column, and have no meaning for OTLP's shared attributes.

The hour is that of the commit, by the clock log. The time of receipt would change closed hours after every backlog, and trust each gateway's clock.

## Where they are stored

Usage objects are packs of their own tier. So upload leases, repair, the scrub, backups, restores and garbage collection cover them unchanged, and the watermark
is in the same transaction as the sums.

The first design had an object of differences for each update, merged in levels. The stored bytes are a gauge of every table, so each difference would have had every
row anyway. The current hour is therefore one object that each update rewrites: 1.4 MB for 40,000 tables. A day's hours merge once.

An object's block index is in its entry, so a tenant's 400 days take one round of 400 range reads. It has at most 512 blocks, which bounds the entries: they
have 4.1 MB for 6.35 GB of objects, at 13.8 bytes a row.

## Query cost

Query workers hold numbered batches, and the head's entry has the last counted number of each. A push would have needed the controller to hold its reply until
the swap. A crash loses up to 10 s of one worker's cost, which errs in the tenant's favour. A worker that stops asks for an update first.

A hedged query is billed by each worker that ran it, which an expected failure shows with three. No worker knows whose response the gateway used. Two fixes were considered, and neither was built:

| option | why not |
|---|---|
| The gateway marks an attempt that starts while another runs, and that one is not billed | The query counts nowhere if the first worker is frozen or cut off, or is cancelled before it has compiled the statement. Otherwise only the cancelled attempt's work counts |
| The gateway reports the cost in the response that it used | Exact, but gateways would need batches and cursors too, and a query that its client cancels has no response |

## Measurements

The figures are [below](#size-and-speed). The listing of all tenants over 400 days is the slowest by far, at 2 million source rows a second against 5 million for
one month: each page of 16 MiB starts with a read of all 400 objects. Larger pages or monthly summaries would help. Invoices read one month, so neither was built.

The reference workload (`zorvane bench --rate 800000 --dashboards 100 --duration 20s`, 32 cores) ran three times each with usage and rules disabled and enabled, in turn.
It took 4.84 CPU seconds per million events without them (4.64 to 5.87), and 4.96 with them (4.76 to 5.24). The difference of 2.5% is inside the spread, and the queue,
whose code is the same, differed as much. So these runs neither show nor exclude a cost of a few percent. The metastore and the catalog together rose by 0.03 s.

## Suspension

A suspended tenant's ingest gets 429, not 403, because agents discard a batch after a 403. It is a field of the tenant and not a limit, since a `PUT` of limits resets
those that it omits. Retention keeps running: it is also a promise to delete.

## Size and speed

Usage is stored in [objects in the bucket](../docs/formats/usage.md). A commit has a few more bytes, and no further write. With 40,000 tenants and 48,000 tables, 400 days
take 6.4 GB for each copy, and 4 MB in the metastore. An update then takes 0.6 s of one core, at 450 commits a second beside 3 million files
(`go test ./internal/controller/metering -bench .`).

| listing of that history | rows | time |
|---|---|---|
| One tenant, a month by hour | 2,232 | 0.08 s |
| One tenant, 400 days by hour | 28,800 | 0.5 s |
| All tenants, a day | 48,000 | 0.5 s |
| All tenants, a month | 48,000 | 7 s |
| All tenants, a month by hour (3 GB of CSV) | 35.7 million | 17 s |
| All tenants, 400 days by month | 672,000 | 231 s |

These are times of `curl` against `zorvane dev --object-faults s3` on three busy cores, with [generated](experiments/usage_history.go) usage: the median of three runs,
and one run for the last two. A catalog reads two pages of usage at a time, which tenants share, and peaked at 280 MB.
