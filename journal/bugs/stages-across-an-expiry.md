# The stages of a statement read different snapshots across an expiry

- **Found by** an independent model tester of derived state, in one of about 35,000 comparisons with `no_cache` on a running cluster.
- **Symptom:** a join reported the snapshot of an earlier answer, but had fewer rows. `count(*) - (SELECT count(*) FROM logs)` could differ from 0.
- **Cause:** each stage lists its files by itself. A later listing dropped newer commits and noticed compactions, but not files that retention had removed or returned since the first.
- **Fix:** the statement starts again on a new snapshot if a later listing has an expiry or an epoch after its own.
- **Test:** `TestStagesReadOneSnapshotWhileRetentionRemovesOrReturnsFiles`.
