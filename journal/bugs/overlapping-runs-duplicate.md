# An overlapping run stored the whole file again

An independent model tester of the clients found it. A file of 14,010 lines became 28,020 rows.

- **Cause.** Every failure to open the checkpoint, including a held lock, meant "continue without one".
- **Fix.** A file whose checkpoint is locked or unreadable is refused. Waiting was rejected: after a rotation, runs that have the old and the new file open could get the lock in the wrong order.
- **Cost.** The overlapping run exits with 1.
- **Test.** `TestOverlappingRunSendsNothing`, `TestDamagedCheckpointIsRefused`.
