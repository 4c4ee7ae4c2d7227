# Context, patterns and the operator's listings

## Context

An event has no ID, and a pod with whole-second times has hundreds of lines at one time. A window of seconds around the event therefore neither finds the line nor
bounds the reply. One statement reads the earlier lines, all lines of that time in their [sent order](send-order.md), and the later ones, and the gateway finds the event by its fields.
The source is the event's fields with conventional names. A match on the last part of a name was rejected, because `http.host` and a logger's `file` change from line to line.

## Patterns

| option | why not, or why |
|---|---|
| Drain over a sample | A new error is rare, so a sample misses it, and counts would be estimates |
| Drain in each worker | Its trees depend on the order of lines and do not merge, so results would depend on the files |
| **Mask each word with a digit, group exactly, then merge the groups that differ in one word** | An ordinary aggregate, with the result cache and the tenant's limits |

Two variable words without digits in one message still give several patterns. A comparison ranks by the G-statistic. Ranking by ratio would put every single
new line first, and ranking by difference would put the most frequent pattern first whenever traffic changed.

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
