# Context, patterns and the operator's listings

## Context

An event has no ID, and a pod with whole-second times has hundreds of lines at one time. A window of seconds around the event therefore neither finds the line nor
bounds the reply. One statement reads the earlier lines, all lines of that time in their [sent order](send-order.md), and the later ones, and the gateway finds the event by its fields.
The source is the event's fields with conventional names. A match on the last part of a name was rejected, because `http.host` and a logger's `file` change from line to line.
`filename` is both: the log's path in Promtail, and the statement's file in Python. It is offered as a choice, and is the default only where nothing else names a source.

## Patterns

| option | why not, or why |
|---|---|
| Drain over a sample | A new error is rare, so a sample misses it, and counts would be estimates |
| Drain in each worker | Its trees depend on the order of lines and do not merge, so results would depend on the files |
| **Mask each word with a digit, group exactly, then merge the groups that differ in one word** | An ordinary aggregate, with the result cache and the tenant's limits |

### Merging before the limit

The first version merged only the 10,000 most frequent masked lines. With 15,000 user names, a count was a third too low and a new `panic` line was missing.

| option | why not, or why |
|---|---|
| Send every masked line to the gateway | Its work is not metered by tenant, and a result has at most 100,000 rows |
| Merge in an aggregate on the workers | A lossy merge depends on the order of files |
| **Learn patterns from a sample of the distinct lines, and scan again with those applied by the workers** | Counts are exact, the gateway sees 10,000 rows a round, and the usual case is still one scan |

The sample is the first lines by hash, since the most frequent ones would reveal one family of lines a round. If grouping exceeds the memory limit, the same hash
selects a sixteenth of the lines. A rule that joins lines with one different word finds nothing in `member A invited B`, where all pairs differ. So the
lines of one shape are split by their most common word until every remaining position has only rare ones.

An applied pattern is a single row, so the next sample usually lacked it, and it was forgotten: of 60,001 events of four statements, the reply covered 4,745. The patterns
of earlier rounds now join each sample. A pattern also could not have more variables than constant words, which left `GET /OWNER/REPOSITORY` unmerged; that now takes 512 lines.

A merge of 10,000 lines of 1,000 separators takes 2 s on the gateway, outside the workers' limits. On three shared CPUs, 12 clients of one tenant raised another's median ingest
latency from 3 to 124 ms, and the gateway's memory to 5.5 GB. With merges behind a fair CPU scheduler of a quarter of the processors, the same run had 5 ms and 1.3 GB.

### A pattern as a search

A pasted pattern is only text, so its count must equal the matches of that text. Patterns that share a counted line are therefore joined. Unbounded joins turned
10,000 random lines into one pattern of only wildcards, so if a join would have more variables than constants, the smaller pattern is given up instead. Letting `worker <*>`
absorb `worker crashed` would have kept one wildcard, but hidden a new line, and overlapping counts would not add up. The narrower wildcards `<#>` and `<?>`
appear only in such a conflict.

### Codes and order

Grouping by unmasked numbers would show any change of a value, but makes nearly every line distinct. Keeping all of 100 to 599 multiplies the lines by 500 for each
latency or size. Only about 75 HTTP statuses and labelled codes are kept, and the merge masks a position again if it has other numbers too.

The G-statistic ranked by change of share, so 10 to 10 came before 0 to 500 when the total had grown. A difference puts the most frequent pattern first whenever traffic
changes, and a plain ratio every single new line. The ratio with 0.5 added to both counts ranks one new line like a threefold growth.

## Level and trace ID

Search, the histogram, the list, the trace lookup and its link each had their own field names. Package `convention` now has them.

| option | why not, or why |
|---|---|
| Normalize at ingest | Stored files would lack the result, and events must come back as sent |
| Serve the lists to the UI | The UI would still need its own parser of lines and IDs |
| **Expand SQL functions into a `coalesce` of the fields and the line, and annotate replies in the gateway** | One definition, which also covers tails and the user's own `SELECT *` |

The first field that exists decides, not the first valid one. The footer then shows that a row group needs only `level`, and the message is not read. An ID has at most
four spellings, so that a lookup can probe each in the token filters. Allowing any number of leading zeros would take 17 probes for a 64-bit ID, each with 0.8% false positives.

The first trace lookup pruned row groups by the ID's spellings and then normalized the ID of every row, which took 9 to 35 ms against 0.4 to 0.9 before. It now finds the spellings
as phrases first. A search for a level inside lines took twice as long while it parsed each line for the definition and again for the general fallback of `name:value`.

The previous release reads `trace_id:ID` as one field, so during an upgrade its coordinator returned 12 of a trace's 30 logs without an error. A lookup now goes only to an upgraded
worker. Doing that for every query would stop all of them until the first worker is upgraded, and then send them all to it.

## Stored bytes per day

A counter in each commit would add a write per tenant to the commit path, and compaction changes the bytes anyway. The report sums the catalog's files, which regular
compaction never merges across a UTC day. The clock log dates a month-old revision only within 11 hours, so it now keeps the last tick of each day.

## Audit log

The entry is written before the change and completed after it, so a crash leaves `unknown` instead of no entry. One transaction with the change would be exact, but
every administrative write would have to carry it. The price is two more writes for each change.

## Times through real clients

Wall ms through a real client, as the median of three runs without the result cache, on a shared 32-core VM. The data is compacted logs of 100 pods, a third each
JSON, logfmt and text, with a fifth as many spans.

| operation | 10,000 logs | 10 million |
|---|---|---|
| `level:error` inside lines; group by a JSON field; by a logfmt field | 9; 10; 7 | 388; 310; 235 |
| Context; a trace; patterns against a baseline | 11; 7; 21 | 19; 138; 1,225 |
| `IN (SELECT ...)`; gap filling; `AT TIME ZONE`; count by `unnest` | 7; 6; 5; 7 | 31; 20; 72; 190 |
| Top five per service: of groups; of single spans | 9; 12 | 17; 2,911 |
| A Grafana time series, with the start of `psql` | 40 | 45 |

`_bulk` takes 16 ms for 10 events and 88 ms for 40,000, against 12 and 61 as NDJSON. The operator's listings take 1-7 ms.
