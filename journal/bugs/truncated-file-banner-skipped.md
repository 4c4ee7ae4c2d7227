# A truncated file's repeated start was skipped

It was a documented limit of `zorvane ingest`. A log with only a banner was truncated, and got the banner and one more line: 3 lines gave 2 rows.

- **Cause.** An append and a rewrite leave the same bytes, inode and birth time. The command guessed from the number of events.
- **Fix.** A changed file that starts with all earlier events, none with a timestamp, is refused. `--resume` or `--again` decides.
- **What was dropped.** The first version still skipped a start of 10,000 events. A deterministic job can repeat any length, and a growing log is short at first, so it needed the flag anyway.
- **Cost.** A job that repeatedly sends a growing or copied file without timestamps fails until it has `--resume`.
- **Still open.** A pipe's start is still skipped, with a notice: a refusal would end its producer and lose the new lines, and storing it would repeat every interrupted export. So is a file's after a run that stopped at a mistake, where a rerun is expected.
- **Test.** `TestChangedFileWithAnUntimedStartIsRefused`.
