# Packs that only a backup named were not repaired

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a manual backup, a compaction, and the replacement of one store's disk after another, a restore without the log had 0 of 100 events.
- **Cause:** garbage collection kept those packs, but repair skipped every pack without an entry or a lease.
- **Fix:** repair uses the same rule as garbage collection. `zorvane verify` counts the copies of these packs in a listing of every store, for the backups that still have a manifest.
- **Open:** a garbage record has no checksums, so a corrupt copy is not found.
- **Cost:** the repair of objects without entries reads the garbage records, and `verify` lists the packs once more.
- **Later:** [a copy that was lost without a restart](backup-pack-keeps-one-copy-after-store-removal.md) was still not repaired.
- **Tests:** `TestPackThatOnlyABackupNamesIsRepaired`, `TestCopiesOfAPackThatOnlyABackupNamesAreCounted`.
