# A run inside a multiline event of a rewritten file reset its checkpoint

An independent model tester found it. A CSV file of 500 rows with timestamps was rewritten in place, a run saw it inside a stack trace of the seventh row, and the next run left 1,000 rows.

- **Cause.** [The test for a prefix](rewritten-export-resets-checkpoint.md) exempted only a line without a line end. The first line of an open CSV cell or JSON object has one, so it counted as a new event.
- **Fix.** The file also counts as edited if all events before such a line are a prefix of the recorded ones, and one of them has a timestamp.
- **Cost.** A new file that starts with those same events, and then has an object or a cell that it never closes, needs `--again`.
- **Open.** Chunks that an earlier build recorded have no hashes to compare. A part of the first line, without a visible writer, is also a new file of one line, which must be stored.
  `rewrite-cut-in-first-line-duplicates.py` shows that.
- **Test.** `TestRunInsideAMultilineEventOfARewrittenFileRepeatsNothing` tries every cut of one event.
