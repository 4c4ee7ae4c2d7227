# An undone retention change left events hidden for hours

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** 0 of 20,000 events were back a minute after the retention was raised again.
- **Cause:** a paced merge that was planned before the change still listed the held files as inputs, which hid them from the restore.
- **Fix:** such a waiting job is dropped when the restore is planned.
- **Test:** `TestPacedMergeDoesNotDelayTheRestoreOfItsInput`.
