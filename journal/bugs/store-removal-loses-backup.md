# Removing or replacing object stores destroyed every backup while `verify` passed

- **Found by** two independent model testers, of the operator's tools and with a history checker.
- **Symptom:** after the documented steps, no backup could be downloaded. Without the wait for `verify`, packs were lost too, since an emptied store was ready at once.
- **Cause:** repair, readiness and `verify` covered only packs, or nothing. The backup's own check first ran ten minutes after an election, and each step restarted the catalogs.
- **Fix:** [readiness](../health-signals.md) and [repair](objects-without-entries-not-repaired.md) cover backups. `verify` checks the newest backup and its log, and a new controller checks them after 10 s.
- **Tests:** `TestCheckCopiesFindsLostAndCorruptCopies`, `TestNewControllerChecksTheBackupBeforeItsFirstInterval`, `TestEmptiedStoreIsReadyOnlyWhenEveryKindOfObjectHasItsCopies`.
