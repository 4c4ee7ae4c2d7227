# A rerun after the upgrade stored an unchanged file again

An independent model tester of upgrades found it before a release. A table named `.log` went from 51 rows to 101.

- **Cause.** The checkpoint's name had the detected format, which changed from text to CSV. The digests of an envelope changed with its unwrapping.
- **Fix.** Checkpoints of version 1 are looked up under every format. A file that continues one is split as that run split it.
- **Cost.** Such a file is not read as a table, and its envelopes are not unwrapped, until it is replaced or sent with `--again`.
- **Test.** `TestCheckpointsOfVersionOneAreContinued`.
