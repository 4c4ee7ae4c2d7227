# `zorvane status` passed without a writer

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** After the last writer was stopped and removed, it exited with 0.
- **Cause:** It checked only that each partition names an owner.
- **Fix:** `role_unavailable` is an error for each role that commits, compacts or queries.
- **Test:** `TestStatusReportsAMissingWriter`.
