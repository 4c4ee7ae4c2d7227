# Inputs that the rules were not written from

The rules for times, files, search and SQL pass the examples that they came from. Further sets measured how far they generalize. All ran
against `zorvane dev`, through HTTP and the CLI. Expected results are model-labelled and were fixed before each run, except that DuckDB answered the SQL.

| set | times | files | payloads | searches | SQL | first pass | after its fixes |
|---|---|---|---|---|---|---|---|
| 1 | 31/37 | 8/13 | 9/13 | 21/23 | 17/22 | 86/108 | 105/108 |
| 2, on the build with the fixes for 1 | 25/37 | 8/8 | | 6/10 | 23/23 | 62/78 | 73/78 |
| 3, on the build with the fixes for 2 | 67/102 | 23/30 | 10/12 | 87/103 | | 187/247 | 238/247 |
| 4, on the build with the fixes for 3 | | | | | | 53/54 | no fixes |
| 5 | | | | | | 45/60 | 58/60 |
| 6, on the build with the fixes for 5 | | | | | | 28/40 | 39/40 |
| 7, on the build with the fixes for 6 | | | | | | 28/32 | 31/32 |
| 8, on the build with the fixes for 7 | | | | | | 74/83 | 77/83 |

Set 1 was written without reading the code. Most of it is from memory of each program's output, about ten cases follow bug reports of lnav, Fluent Bit,
Loki and OpenTelemetry, and three were known faults. Set 2 was chosen after reading the code, from lnav's samples and test files, the example queries of
Tailpipe's nginx plugin, one blog post and bug reports about log search. Eight of its queries return no rows on the test data, and one that DuckDB refuses is not counted.

Set 3 was written from memory before reading the code, with many less common programs on purpose.

Set 4 samples common sources and was written before reading the code: 13 inputs adapt public samples, five come from running Node.js SDKs, and the others are from memory.
An input passes only if its event count, its times and all of its searches (256 in the set) are right. The failure is a pod name in kubelet's `name_namespace`, where `_` joins tokens.
The first run printed 52/54 because the pino-loki script could not load its module and sent nothing. That input passed on the same build once the script was corrected.

Sets 5 to 7 are scored as set 4, with the order of events too. A warning or an error passes only where the expectation allowed one, so a clear refusal of a ZIP file fails.
Set 5 was written before reading the code; a few formats follow public bug reports and documentation, and the others are from memory. Sets 6 and 7 are from memory, after reading the code.
Set 6 aimed at multi-line entries and exports, and set 7 at common sources, so their scores are no trend.

## Lists do not converge

Times failed most in every set, and each fix had added an entry to a list of 38 layouts or to one of field names. Formats are a product of a date order, separators and a time of day,
and names are a product of words, so the next set always had a new combination. 40 of the 60 failures in set 3 were times in lines, fields or columns. Three were silently wrong: a year before a syslog date was skipped,
a serial number after a comma became a fraction, and a zone in its own key was ignored.

- **A grammar replaces the layouts.** The order of a date follows from the widths of its components. One test runs 1,260 combinations. MAC and IPv4 addresses fit a loose grammar, so they are tested as non-times.
- **A name is judged by its words**, if no known field has a time. A denylist (`expires`, `birth`) would misdate silently whatever it lacks, while an allowlist's misses are counted as untimed.
  A lone `created_at` dates an event but does not identify a keyless request, because two real events about one record would be stored once.
- **`[1799426359]` at the start of a line** used to be tested as an ID. Nagios, Unbound and NSD write their time so. It now counts if it is within the last 20 years; 10 years lost real samples.
- **A search term also matches its plain spelling**, without typographic punctuation, invisible characters and digit groups. This changes only the query, so stored filters stay valid.

Two public sets then ran once on the grammar, before any fix for them:

| set | first pass | the others |
|---|---|---|
| fail2ban's test logs with its maintainers' times, one line per shape | 110/124 | 7 misses, 2 ambiguous dates, 3 lines without a date, 2 labels that ignore a `Z` |
| One audit record per source in Panther's rule tests, checked only for being dated | 38/44 | Nested or unusual names, and a zone in parentheses |

`best-ns/event`, as the minimum and median of five alternating runs on a loaded machine:

| benchmark | layouts | grammar |
|---|---|---|
| `Decode/reference` | 521, 539 | 519, 526 |
| `DecodeText/time-first` | 255, 259 | 259, 260 |
| `DecodeText/access-log` | 393, 393 | 390, 392 |
| `DecodeText/no-timestamp` | 739, 757 | 699, 767 |

The first version cost 15% on access logs, which rejecting numbers of three or five digits early recovered, and 17% on lines without a time, which inlined prefix comparisons recovered.

## Decisions

- **The worst failures were successes.** OTLP JSON with `instrumentationLibraryLogs`, and JSON of another format sent to Loki's path, were acknowledged and
  stored nothing, because unknown members are skipped. The old name is read now, and an object with only unknown members is refused.
- **A colour inside a word.** Removing the code would join `INFO` to the word after it, and keeping it splits what grep highlighted, so both are readings.
  The finder runs on stored bytes, so it also stops at ESC and `\u`, and reports the code if the bytes around it are adjacent in the literal. Stopping at `[` would
  cover `\033[` too, but most log lines have one.
- **Ordered aggregates need no new state.** A row becomes a string of its sort key and its value. The sample of exact quantiles holds those for `list`
  and `string_agg`, and `min` and `max` give `first` and `last`. That costs an allocation per row. `DISTINCT ON` is a `QUALIFY` on `row_number`.

Costs, as the range of three alternating runs on a loaded machine:

| benchmark | before | after |
|---|---|---|
| `Finder/native`, µs | 12-18 | 22-30 |
| `Finder/portable`, µs | 84-129 | 154-311 |
| `Queries/SearchAllFields`, ms | 50-61 | 44-57 |
| `Queries/ILike`, ms | 30-44 | 31-43 |
| `DecodeText/no-timestamp`, µs | 191-202 | 196-342 |

## The failures that set 4 left

- **A part of a token gets a warning, not a match.** Treating `_` as a boundary needs the parts in the stored filters, or every such lookup scans. Repeating an empty search
  as a substring search would scan on each lookup of an absent ID, and make the meaning depend on the data. Neither was built. The warning has the `*part*` form to paste.
- **A number before a unit is found.** The units are few, so the term probes the filters for 14 tokens and stored files stay valid. Numbers of over six digits are usually IDs and skip this.
  A search for `42` in 100,000 events with hexadecimal IDs went from 3.6-6.1 ms to 18-20 ms, and to 8-12 ms with one test for the common prefix.
  In those last three runs, `500` went from 5.8-8.0 to 7.3-7.5 ms, and `1532` from 0.8-1.1 to 1.7-3.2 ms.
- **An OTLP body dates a log that has no time.** For a live log in local time, the observed time was already right. So it stays if a timestamp without a zone is ahead of it,
  or 3 to 10 whole hours behind it within 3 s. A line without a timestamp continues an entry only within one `log.file.name` and one second, because SDKs send unrelated records together.
- **CR ends lines only if there is no LF,** since progress bars use it within a line. `zorvane ingest` looks 64 KiB ahead.
- **Serial dates are decided per table,** from its first rows, and the cell stays beside `_time`. Seconds since boot and durations have the same magnitude, so all sampled values must be in
  2010 to 2039, no other column may hold a time, and a column such as `time` needs five decimals.

Decoding JSON, CSV and timed OTLP costs the same as before, within the spread of five alternating runs. `DecodeText/access-log` seemed to go from 224 to 282 ns. With three values of the linker's
`-randlayout`, the old code took 222 to 251 ns and the new 224 to 269 ns, so most of that is code layout. An OTLP log without a time now pays for the search of a line of text, which was not measured separately.

## Sets 5 to 7

Six of the 31 failures put a wrong time on a line without saying so, four of them by reordering a multi-line entry. Two more are the partial tokens below.

- **Printed data stays in its entry.** A time in a logged statement, payload or HTTP header started a new entry. Indentation alone cannot decide, since `%5p` and Zabbix pad their
  headers. So an indented line continues a header only if it starts with a quote, a parenthesis, a brace or a key. A payload whose `{` is not indented still looks like an event.
- **Logs that name their columns are tables.** Their directives were untimed events and their fields unsearchable. The format is part of a checkpoint's name, hence the upgrade step.
- **A member of an archive has no inode and cannot be read twice,** so only the digests of its chunks identify it. An archive in a pipe is refused, because a rerun would store its completed members again.
- **White space in a phrase matches any run.** Allowing that only beside punctuation kept the finder for whole phrases, and then failed four more inputs. `has_token` stays exact.
- **Only pasted JSON matches a name at any depth.** Doing so for `status:500` would silently add `http.status` to existing dashboards.
- **A partial token beside whole matches still has no warning.** Finding one means scanning the row groups that the filters exclude, and a warning on every search would be ignored.

`best-ns/event`, as the minimum of five alternating runs on a loaded machine: `Decode/reference` 431 before and 433 after, `DecodeCSV` 1,574 and 1,567, and for `DecodeText` `access-log` 319 and 315,
`time-first` 230 and 204, `no-timestamp` 496 and 521. `Queries/SearchAllFields` took 32-43 ms with the finder for whole phrases and 36-39 ms without it.

## Set 8

Its 83 inputs and 197 searches were written before reading the code, in two batches (47/53 and 27/30), mostly from memory. The table scores them against the expectations as written. Four of the nine
failures are wrong expectations, and stay counted: two expected the header lines of a table as events, one a warning for Spark's `27/01/07`, which was dated correctly, and one a time for an event
that has only a time of day. None of the other five was silent.

| failure | change |
|---|---|
| `query_timestamp` and `order_date` were untimed | A name may say what the record is about. It has the lowest precedence and yields to a message before it, and `order.created_at` still dates nothing |
| `12,50` did not find the cell that it was copied from | It is a plain spelling of 12.5 |
| `$match` and `sku_4411`, names inside arrays, found nothing | They still do, since `error` would otherwise match `"error":null`. The warning now suggests `name:*` |

A review of the code for sets 4 to 7 found three more faults. In a W3C log, a cell that starts with a quote silently merged the rows up to the next quote. `zorvane ingest` held all events
of a saved query reply at once, each with its stream's labels: 2,427 MiB for a 6 MB file with 5 KB of labels, and now 191 MiB. One unreadable member of an archive kept all later ones from being stored.

`best-ns/event`, as the minimum of three alternating runs on a loaded machine: `Decode/reference` 421 before and 434 after, `DecodeCSV` 1,541 and 1,583, `DecodeText/access-log` 276 and 281. The ranges overlap.

## What still fails

| case | reason |
|---|---|
| `{"time":1500000000}` as 1.5 s | It is also July 2017, and imports of old events depend on that. Deciding by the other events of the request would make a time depend on batching |
| Two dates at the end of a sentence | They look like `certificate expires at ...`. The reply counts the events as untimed |
| A part of an ID or a class name, and a word after `_` | A search matches whole tokens. One without matches suggests `*part*`, but one with other matches does not |
| `status = '500'` for a number | Different kinds compare as NULL by specification. A result without matches now has a warning |
| `client:192.0.2.1` for the text `client: 192.0.2.1` | The reply names the unknown field |
| `a.log-2027-01-08 16:39:19`, a context line of `grep` | It silently gets the time of the line before it, since file names have such dates too |
| A banner before the first timestamp | The reply counts it as untimed |
| A CSV file with only ambiguous dates | `zorvane ingest` stores it with a warning |
| Loki's former `entries` format | The 400 names it, and Loki refuses it on that path too |
