# The order of events with equal times

**Problem.** Five lines piped into `zorvane ingest` came back as two, four, one, three, five. Ties were broken by a hash of the row, so that
a cursor did not depend on files. A stack trace was shuffled in every view.

| option | verdict |
|---|---|
| Add the row index to `_time` in nanoseconds | Not built. It changes a time that the sender gave, and `_time = '...'` stops matching |
| The position in the file | Not built. Merges regroup rows, so a cursor would not survive one, and [clustering](clustering.md) could not move rows |
| One sequence number on every row | Not built. It pays for every event, although nearly all reference events have no tie |
| The index among the request's equal times alone | Not built. Two stack traces of the same second would interleave line by line |
| That index and the request's receipt time, only where a tie is likely | Chosen |

They are two columns because the receipt time is constant in a request and the index is small. Each is absent for most events.
They are outside the Parquet schema, so other readers see exactly the fields that were sent, but cannot recover the order.

**Cost.** With the [new tokens](search.md), compacted reference events went from 21.22 to 21.28 B. Real access logs with whole seconds pay 0.24 B/event (nginx) and
0.28 (Apache). Finding the ties is 3% of the profile of a fresh write.

**Paging.** A page used to render every row that tied with its cursor in time. With keys that break those ties, `selectByKey` drops the rows of earlier pages first.

**Limits.** Across requests the order is that of the gateways' clocks, and it is stored only for tied or whole-millisecond times. Version 1 files keep the hash order.
