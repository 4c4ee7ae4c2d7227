# A lossless restore undid `suspend-gc` and `raise-version`

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** deletions resumed after a restore that followed `suspend-gc` within 10 s. One that followed `raise-version` lowered the cluster version.
- **Cause:** neither waited for the change log.
- **Fix:** both wait. `raise-version` fails with `not_backed_up` otherwise, and is refused during an unfinished restore, whose next attempt would undo it.
  Without a controller, `suspend-gc` warns, as `acknowledge-losses` does.
- **Cost:** one flush of the log for each command.
- **Tests:** `TestSuspensionIsInTheChangeLogWhenItsCommandReturns`, `TestVersionIsRaisedOnlyIfARestoreKeepsIt`.
