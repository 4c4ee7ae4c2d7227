# Resumable upload

`zorvane ingest` must be safe to run again after an interruption, and must keep equal lines.

## The problem

The first design guessed whether input was new, from inodes, timestamps, samples of events and thresholds. Its promises contradicted each other: appending B to A, and truncating and then
writing A and B, leave the same bytes. Each fix moved the failure. The package grew from 1,086 to 3,682 lines, and about 20 reproduced bugs were open.
In a design review's 100 random file histories, with 11,419 lines, it stored 1,121 twice and 133 in part.

## The contract

A source is a name and text that only grows, and [the user declares a new one](../docs/formats/input-files.md#running-it-again). The same histories, with `--if-changed=new` at each rotation, now have no missing,
repeated or partial line; 206 of 806 runs exit with 1. A million entries, sent by 31 runs of which 30 were killed, were each stored once.

| choice | rejected | why |
|---|---|---|
| Hash the decoded text | Raw bytes | A log that is compressed again, or a gzip file that grows, has another prefix |
| | Hash the events | Then a better reading of a table, or a longer stack trace, looks like an edit |
| Keep unacknowledged requests, with their bodies, in the checkpoint | Keep their ranges, and build them again | The server identifies a request by its body too. That changes with the options, the release, the year of an undated line, and the first rows of a growing table. After a rotation the range is gone |
| Random keys | Keys from the path, the host and the content | They deduplicate some runs without a checkpoint, and drop equal files of other hosts |
| Parse the prefix again, in the pass that hashes it | Seek to the offset | A table needs its header, and an array its state. Two passes would copy every named pipe to disk; now only `--if-changed=new` does |
| Never delete a checkpoint | Delete it after 30 days | A monthly job would store its file again |
| Refuse a checkpoint of another tenant UID | Take the source for new | A new cluster secret would repeat every file |

A checkpoint of an earlier release has chained digests of events. Reading the same events gives the offset that it lacks. If they differ, the text or only its reading may have changed,
so `--if-changed=new` applies only if the first request differs and has verbatim events.

A first draft of the manual had each scheduled run finish `app.log.1` under the name `app.log`. That repeats the old file whenever the new one is still empty, since all text starts with nothing. It must run once per rotation.

## A last line without a line end

A saved file that ends in `tw`, and a copy of a log that was cut inside `two`, have the same bytes and no writer. One needs the line stored, and the other needs it withheld, so no rule is right for both.

Always withholding it never stores a fragment, but makes ordinary files need a flag. So the line is withheld on any evidence of growth: an open writer, a size other than at the first run, or `--if-changed=new`.
The size is recorded because the rerun of an interrupted first run must decide as that run would have. What remains is a first run on a dead copy. The next run sees the line continue, stores the rest and says so.

## Entries of several lines

Joining every line without a timestamp to the one before makes one event of a log that has none. Joining only known frames splits SQL and long exception messages. So the first rule applies after a timestamp,
with a notice, and the second everywhere. Neither looks ahead, so a growing file keeps its entries' starts. The last entry is sent at the end of the file: waiting for the next one would hide the newest error, perhaps forever.

An independent test with about 50 log excerpts changed three rules. Indentation won over a level, so ` INFO` of log4j's `%5p` was joined to the `DEBUG` line before it. A timestamp won over a stack trace, so an exception
that quotes `{"timestamp":...}` became an event with that time. And an entry on a pipe ended only after 1 s without input: five untimed lines a second after a timed one stored nothing in 6 s, also with `--format text`.
The waits within one entry now add up. Time spent on reading and sending does not count, so a fast pipe is split as a file is.

Independent lines without a timestamp, level or source prefix are still joined to a timed line before them. Nothing in such a line distinguishes it from the second line of a message.

## Cost

A million events to a local server that discards them, on three cores of a loaded machine. Three alternating runs, in seconds:

| input | before | after | CPU before | CPU after |
|---|---|---|---|---|
| JSON, 238 MB | 1.72-1.84 | 1.55-1.62 | 2.70-2.89 | 2.86-3.02 |
| CSV, 96 MB | 1.64-1.69 | 1.33-1.64 | 2.42-2.45 | 2.37-2.79 |
| Text with timestamps, 96 MB | 0.92-0.99 | 1.01-1.09 | 1.43-1.51 | 1.90-2.03 |
| The same with 5,000 stack traces | 0.97-1.04 | 1.16-1.44 | 1.45-1.57 | 2.07-2.46 |
| Text without timestamps, 58 MB | 1.13-1.14 | 1.24-1.30 | 1.54-1.57 | 2.41-2.46 |
| The JSON again, with nothing new (one run) | 2.86 | 0.95 | 3.51 | 1.12 |

Text pays for a second search for each line's timestamp. Trying each pattern on each line first took the untimed text to 2.6-3.1 s; a line is now classified once, by its first byte.

The code went from 3,682 lines to 2,963, in two packages: `upload` has 1,674, and `eventreader` the formats. The guesses were less of it than estimated, because envelopes,
archives and encodings stay, and entries and old checkpoints are new.

## Lines that only resemble a header

- `backup-2027-01-01T10:00:00 done` was taken for a context line of grep and lost the time of its entry, which `4c553fa` had kept. grep prefixes every line, so a timed line
  without a file name before it proves that the input is no such output.
- An indented timestamp alone on its line, as in a printed array, is data, because a header has a message. With text after it, the same bytes are a padded header in one log and data in another.
- An input that has only W3C directives so far is a table without rows. As text, its directives were stored, and the format changed once `#Fields` was written.
