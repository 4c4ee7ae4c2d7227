# Packs that only a backup named were not repaired

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a manual backup, a compaction, and the replacement of one store's disk after another, a restore without the log had 0 of 100 events.
- **Cause:** garbage collection kept those packs, but repair skipped every pack without an entry or a lease.
- **Fix:** repair uses the same rule as garbage collection. `zorvane verify` still does not count the copies of these packs.
- **Cost:** the repair of objects without entries reads the garbage records.
- **Test:** `TestPackThatOnlyABackupNamesIsRepaired`.
