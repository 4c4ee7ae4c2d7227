# A half-written last line was stored, and later the whole line

It was a documented limit of `zorvane ingest`. 10 lines gave 11 rows.

- **Cause.** The end of the file counted as the end of a line.
- **Fix.** Such a line is refused while a process has the file open for writing, or if the file has grown since it was read. `--assume-complete` sends it. 78 runs beside a writer of 1,001-byte blocks gave 5,000 rows for 5,000 lines.
- **Cost.** Those runs exit with 1. The command lists `/proc/*/fd` once for a file without a final newline.
- **No fix possible.** A file without a visible writer, such as a copy of a live log, equals a complete one without a final newline, which many programs write. Refusing by a recent modification time would fail `export > a.csv && zorvane ingest a.csv`. `incomplete-last-line-duplicates.py` shows it.
- **Test.** `TestIncompleteLineOfAnOpenFileIsNotSent`.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
