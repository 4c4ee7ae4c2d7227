# `zorvane ingest` guessed silently whether an input was new

It was found by reading the documented limits of `zorvane ingest`. A job's repeated output was skipped, as was the banner of a file that reused an inode. A grown copy of a short log was stored twice, as was any file after a new cluster secret. A truncated log with a short predecessor's banner was refused as edited.

- **Cause.** The only evidence was the inode and the number of distinct lines.
- **Fix.** Timestamps in the events decide, with the file's birth time, modification time and size. Where those leave it open, the command says so, and `--resume` or `--again` decides. It refuses a short file that was rewritten unchanged. A signal waits for the requests in flight, so a late rerun has none to repeat.
- **Cost.** Equal bytes without timestamps cannot be decided from outside: an append looks like a truncation that was followed by the same lines. These still repeat events, with a notice: a rerun after SIGKILL that is later than the deduplication window, a line that was cut by the end of the file, a mostly rewritten file, and a new secret without `--resume`. A pipe whose checkpoint is gone repeats them without one.
- **Test.** `TestRewrittenFileWithoutTimestampsIsRefused`, `TestReusedInodeIsAnotherFile`, `TestFileThatWasSeenEmptyHasNotGrown`, `TestTimestampsDistinguishCopyFromRotation`, `TestUnacknowledgedRequestIsReportedOnRerun`.
