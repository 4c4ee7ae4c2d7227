# Five kinds of rerun stored events twice

An independent model tester of the clients found it. The triggers were another `--format`, a failed second pipe, another pipe with the same first line, a removed final newline, and an edited OTLP record.

- **Cause.** The checkpoint's name had the format. A pipe's checkpoint was deleted before the command ended, and was shared by pipes with one first event. An unterminated line overrode the recorded cut. An OTLP request had one sample.
- **Fix.** The format is a record of the checkpoint, and the file is compared in that format too. Each pipe has its own checkpoint until the command succeeds. Recorded cuts are kept. OTLP records are sampled.
- **The tester's script** still counts duplicates for its corrected second pipe. An invalid line is now stored as a message, so its first command succeeds, and a pipe after a success is new input.
- **Cost.** Version 2 of the checkpoint format.
- **Test.** `TestAnotherFormatRepeatsNothing`, `TestCompletedPipeOfAFailedCommandIsNotRepeated`, `TestPipesWithTheSameStartKeepTheirCheckpoints`, `TestRemovedFinalNewlineRepeatsNothing`, `TestEditedOTLPRecordIsRefused`, `TestCheckpointsOfVersionOneAreContinued`.
