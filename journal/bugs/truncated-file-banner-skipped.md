# A truncated file's repeated start was skipped

It was a documented limit of `zorvane ingest`. A log with only a banner was truncated, and got the banner and one more line: 3 lines gave 2 rows.

- **Cause.** An append and a rewrite leave the same bytes, inode and birth time. The command guessed from the number of events.
- **Attempt.** A changed file that starts with all earlier events, none with a timestamp, was refused until `--resume` or `--again` decided. No threshold helps: a deterministic job can repeat any length, and a growing log is short at first.
- **Why it was undone.** It also refused every grown or copied file without timestamps, for which the release promises that only the new lines are stored. Five tests of that promise needed `--resume`. A scheduled job would have stopped sending all new lines, to save a repeated start that is skipped with a notice.
- **Still open.** Nothing in the file tells the two cases apart. A pipe's start is skipped too: a refusal would end its producer and lose the new lines, and storing it would repeat every interrupted export.
- **Tests.** The expected failures `truncated-file-banner-skipped.py` and `restarted-pipe-banner-skipped.py`.
