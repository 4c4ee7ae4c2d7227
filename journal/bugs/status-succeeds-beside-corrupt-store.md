# A store whose packs were all corrupt became ready

- **Found by** an independent test of the operator's tools.
- **Symptom:** a store restarted with packs of the right sizes that held zeros. `status` and `check-stop` succeeded, and the next lost disk left 5 of 15 tenants with `corrupt_file`.
- **Cause:** the inventory compares only sizes, and a pass of the scrub takes a week.
- **Fix:** after a store's start, 256 random ranges of its objects are compared with their other copies. One difference has all of its objects, and the backups, scrubbed before it is ready.
  Reading every object at each start was rejected: a rolling restart would take as long as reading the bucket.
- **Left:** a few corrupt objects, or a disk that goes bad while it runs, are found only by the scrub and by `zorvane verify`. Readers do not report a corrupt copy.
- **Cost:** up to 512 reads of 64 KiB for each start of a store.
- **Tests:** `TestRestartedStoreIsReadyOnlyAfterItsCorruptCopiesAreReplaced`, `TestKnownBugStatusSucceedsBesideACopyThatIsCorruptedWhileItsStoreRuns`.
