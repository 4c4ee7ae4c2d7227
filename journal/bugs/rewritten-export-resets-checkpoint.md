# A run on a half-rewritten export reset its checkpoint

An independent model tester of `zorvane ingest` found it. An export was rewritten in place, one run saw half of it, and the next one stored every record again.

- **Cause.** The fragment matched no recorded event, so the file counted as new before the check for a writer.
- **Fix.** If the file differs, its first event is incomplete and it is being written, the run stops and keeps the checkpoint, as for an empty file.
- **Rejected.** Stopping at any incomplete event would block a rotated log, whose buffered writer nearly always leaves half a line.
- **Second fix.** Without a visible writer, the run stops too if the first event is a JSON object that the file does not close. `--assume-complete` stores it.
- **Third fix.** A file that was seen at its first 50 of 1,000 lines kept too few samples to count as edited. The checkpoint now has a hash of each of the first events.
  A file whose complete events are a prefix of those, and include one with a timestamp, is refused as edited. It has no new complete event, so the refusal withholds none.
- **Cost.** Up to 80 KB per checkpoint. The hashes extend the `records` line, which earlier builds ignore. Chunks that those builds recorded have none, and are compared as before.
- **No fix possible.** First lines without timestamps are also the banner of a truncated log, which must be stored. A duplicate is better than a loss. `half-rewritten-file-resets-checkpoint.py` shows it.
- **Test.** `TestHalfRewrittenExportKeepsItsCheckpoint` and `TestHalfRewrittenExportKeepsItsCheckpointWithoutAWriter` try every cut.
  `TestRunOnTheFirstLinesOfARewrittenFileRepeatsNothing`, `TestShortFileThatSharesOnlyItsStartIsNew`.
