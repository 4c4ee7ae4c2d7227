# Input that is not clean

## Problem

Agents do not retry a 400, so one `NaN` lost a whole batch. So did the space in `{"key": "a"}`: the OTLP fast path recorded an error
before it fell back to the general loop. `zorvane ingest` stopped at a truncated line, left JSON after a banner unparsed, and refused CSV.

## Decisions

- **The server tolerates values, and the command tolerates lines.** A value that JSON or its OTLP type forbids has a clear extent, so its text is kept.
  A broken line over HTTP is a bug of the sender and stays a 400 with its location. In a file it is normal, and becomes a message.
- **A string with an unknown escape is not unescaped at all.** The first version kept only that backslash, which turned the `\t` of `C:\Users\tom` into a tab.
- **The format of a file depends only on its name and first line.** Looking further for JSON would change the format, and so the checkpoint, as a
  log grows, and a rerun would store its start twice. Instead digests cover the lines as read, and each chunk is converted when it is sent.
- **An envelope is split once it is complete.** One that is larger than an event is streamed instead, like a top-level array.
  Unwrapping any array of objects would split `{"order":7,"items":[...]}`.
- **Only requests that share a time wait for each other.** Sending all in sequence would cost a round trip per MiB for files that do not need it.
  Of 100,000 lines with equal or missing times, 99,994 came back misplaced before this and the ordering in storage, and none after.
- **CSV is parsed strictly, one record at a time.** With `LazyQuotes`, the first version, a cell such as `"GET /" failed` swallows the rows after
  it. A line with invalid quotes is now split at each separator.

## Cost

`zorvane ingest` of 600,000 JSON lines used 1.57-1.70 s of user CPU before and 1.23-1.25 s after, in three runs each, one build after the other on a
loaded machine. That shows no loss; it does not establish a gain. CSV goes through JSON text, and takes about 2 µs for a row of four cells.

## Checks

The OTLP decoders are compared with a model on the generated messages. The Loki decoders are compared with the protobuf library and a descriptor,
because Loki's server module is under the AGPL. The regular expression engines are compared with package `regexp`. 30 to 40 s of fuzzing each found no difference.

173 variants of four sample files (line ends, separators, title rows, number and date spellings) went through the command and a cluster. One found a fault:
a NUL in a cell had a CSV file refused as binary. Full-width digits stay text, and names keep their case.

## What counts as an envelope

An object with other members beside its array of events is an envelope only if the first element has a time, and the object has no time,
message, level, name or span ID. Paging tokens, `apiVersion`, `kind`, `metadata`, `count`, `total`, `etag` and `next` do not require that time.
A time counts with and without `--time-field`. An object with two such arrays is an event, and so is one with only an empty array: it may be a log line.
A reply of another log store has only the members of its format, with rows of the right shape. Anything else is stored whole, which loses nothing.

That rule guessed for `{"order":7,"items":[...]}`, and dropped `total` and `metadata` so that a grown export kept its digests. Both ended with [the contract for sources](resumable-upload.md).
An object with both readings is now refused until `--records` decides; [the manual](../docs/formats/input-files.md#envelopes) has the table. An envelope is held in memory, up to 1 GiB, since streaming it lost the members after its array.

## Thousands separators

`15.320` beside `12,5` was read as 15.32. Keeping it as text was rejected, because a query reads text that spells a number as that number. The unambiguous numbers of the column decide, then those of the table,
and otherwise the table is refused. Decimal commas are assumed only with semicolons: elsewhere `1,2` and `80,443` may be lists.

At first only `zorvane ingest` could name the separator, which left a program that posts `took;1.250` with a 400 and no remedy. The API now has `decimal_separator` too.
`1.234.567` counts for its own column only, since it may be a version.
