# A run on a half-rewritten export reset its checkpoint

An independent model tester of `zorvane ingest` found it. An export was rewritten in place, one run saw half of it, and the next one stored every record again.

- **Cause.** The fragment matched no recorded event, so the file counted as new before the check for a writer.
- **Fix.** If the file differs, its first event is incomplete and it is being written, the run stops and keeps the checkpoint, as for an empty file.
- **Rejected.** Stopping at any incomplete event would block a rotated log, whose buffered writer nearly always leaves half a line.
- **Open.** A file that is seen at its first complete lines, or without a writer, can still count as new.
- **Test.** `TestHalfRewrittenExportKeepsItsCheckpoint` tries every cut.
