# A full checkpoint disk ended a live pipeline

An independent model tester of the clients found it. The command exited with 1 after 450,000 of 800,000 lines.

- **Cause.** Every failed write to the checkpoint was fatal.
- **Fix.** A pipe warns and goes on. The first failure ends all writing, so no record follows a partial one.
- **Cost.** A rerun of that pipe repeats the events after the failure.
- **Test.** `TestCheckpointWriteErrorDoesNotEndAPipe`.
