# The time of an event

## Problem

Six field names and three formats were read. `@t`, `eventTime`, `2027/01/08 16:39:19` and every line of text were dated by their arrival,
and nothing said so. `{"ts":"2027-...","time":250000000}` was dated 1977 and lost its duration.

The list came first: `internal/ingest/protocol/json/testdata/default_outputs.tsv` has the default output of common programs. The examples are
model-written, not captured from those programs.

## Options

| option | result |
|---|---|
| A general date-guessing library, or `time.Parse` over a list of layouts | Not built. Both need the end of the timestamp, which in a line is unknown. `time.Parse` also gives an unknown zone abbreviation the offset 0 |
| The first date anywhere in a line | Not built. It dates `certificate expires 2030-01-01T00:00:00Z` in 2030, where no search looks. A missed time is counted; a wrong one is not |
| A table of layouts that match a prefix, tried in a line's header, in brackets and after a time key | Chosen, and later replaced by [a grammar](unseen-inputs.md). The three standard forms keep their fixed-offset parser |

The name of a key is classified once, when it enters the key tree, so the longer list of names costs nothing per event.

## Rules that needed a decision

- **A lower bound does not exclude durations.** 1990 removes 250 ms in nanoseconds, but 1.5 s is July 2017 and 2.5 s is 2049. So a number in
  `time`, `date` or `t` must also be under a year ahead, and an integer of up to 12 digits loses to another field if only that one is within 30 days of the present.
  It used to lose whenever the two disagreed, against the documented order. Dropping the exception would move a live event with a duration of 1.5 s out of its retention.
  What the narrower one costs: such an event in a backfill older than 30 days needs `time_field`.
  A duration of about 1.5 to 1.8 s in nanoseconds, alone in `time`, cannot be told from a time.
- **`created_at` and `start_time` usually date something else.** They count beside a field of a source that uses them for the event, and otherwise [last](unseen-inputs.md).
- **`01/02/2027` and `CST` are not guessed.** They are counted as untimed until the sender names a date order or a zone.
- **A line without a timestamp continues the previous entry.** Otherwise dating the first line of a stack trace would move it hours away from its frames.
  `zorvane ingest` carries that time across requests, except after a pause in a pipe.
- **Text inside a JSON `message` is not searched for a time.** The sender chose the fields.

## Cost

`best-ns/event` of `BenchmarkDecode/reference`, five alternating runs on one core of a loaded machine:

| before | after |
|---|---|
| 507, 500, 1,013 (disturbed), 524, 508 | 524, 525, 526, 526, 529 |

The medians differ by 18 ns: 3.5% of decoding, and 0.3% of the 5.3 µs that an event costs a cluster on one machine. The reference events are
unchanged, and so are their stored bytes. A line of text takes 250 ns with its time first, 360 ns in an access log, and 570 ns without a time
(`BenchmarkDecodeText`).

## Wrong guesses

- Removing brackets around any value, for Apache's `[08/Jan/...]`, made the array `[1799426359.250]` a time.
- `04:00:00 PM2 started` and a syslog host named `pm` both look like the 12-hour clock. A number after the time, as in `-12 items`, looks like an offset.

## The other fields and formats

| source | fields |
|---|---|
| General | the standard names, `@t` or `t`, `datetime`, `eventTime`, `log_time`, `logged_at`, `occurred_at`, `timestamp_ms`, `timestamp_us`, `timestamp_ns`, `timestamp_utc`, `unixTime`, `timeUnixNano`, `startTimeUnixNano`, and `date` together with `time` |
| Loggers | `asctime`, `record.time.repr`, `datetime.date`, `timeMillis`, `instant.epochSecond`, `timestamp.seconds`, `timestampSeconds` |
| Systems | `__REALTIME_TIMESTAMP`, `timereported`, `ISODATE`, `TimeCreated`, `Date and Time`, `requestReceivedTimestamp`, `lastTimestamp` |
| Servers and clouds | `time_local`, `time_iso8601`, `t.$date`, `eventTimestamp`, `TimeGenerated`, `activityDateTime`, `EdgeStartTimestamp`, `StartUTC` |
| Only beside other fields of their source | `start_time` (Envoy, spans), `created` (Python), `created_at` (GitHub, GitLab), `published` (Okta), `started_at` (Kong), `_source.@timestamp` (Elasticsearch), `CreationTime` and `createdDateTime` (Microsoft), `id.time` (Google Workspace), `requestTime` and `start` (AWS) |

| format | examples |
|---|---|
| Year first | `2027/01/08 16:39:19`, `2027.01.08 16:39:19.25`, `20270108T163919Z`, `2027-01-08 16:39` |
| With a month name | `08-Jan-2027 16:39:19`, `Fri, 08 Jan 2027 16:39:19`, `Fri Jan  8 16:39:19 2027`, `Jan 08, 2027 4:39:19 PM` |
| Year last | `08.01.2027 16:39`, `1/28/2027 4:39:19 PM` |
| No year: the latest that is at most two days ahead | `Jan  8 16:39:19`, `I0108 16:39:19.25`, `01-08 16:39:19.25` |
| Zones | `+0000 UTC`, `CET`, `GMT+0100`, `Europe/Berlin` |

## The heuristics

A Unix time before 1990 counts only in `_time`. A number in `time`, `date` or `t` is taken for a duration if it is over a year ahead, is in seconds and over 10 years old, or is an integer of up to 12 digits that is over 30 days from the
present while another time field is not.

After the standard names, these fields are read and kept, in any case and with any word separators:

1. The time fields of [common programs](../internal/ingest/protocol/json/testdata/default_outputs.tsv), such as `eventTime` or `asctime`.
2. Names that say when the event occurred, such as `log_date` or `meta.timestamp`, unless the time is in the future.
   `expires_at` and `user.created_at` do not, nor does `created_at` after a `msg` or `message`, or before one if it is over 5 years old.

A line of text is dated by a timestamp in its first 256 bytes that follows only a source name, levels, numbers and
bracketed tags, is in the brackets of an access log, has a year and follows a tab or `|` or precedes a level, or is a time
field's value (`ts=...`). A line without one has the time of the line before it in the request.
