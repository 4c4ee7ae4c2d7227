# Packs that only a backup named were not repaired

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a manual backup, a compaction, and the replacement of one store's disk after another, a restore without the log had 0 of 100 events.
- **Cause:** garbage collection kept those packs, but repair skipped every pack without an entry or a lease.
- **Fix:** repair uses the same rule as garbage collection. `zorvane verify` counts the copies of these packs in a listing of every store, for the backups that still have a manifest.
- **Corrupt copies** were not found, because a garbage record had no checksums. It now has each object's size and CRC-32C, combined from those of its items, which the scrub
  and `verify` use. That costs about 8 bytes per object, and `verify` reads these packs. Records that were written earlier have none. Repair still copies such a pack unchecked:
  the damage may be in a file that no backup needs.
- **Cost:** the repair of objects without entries reads the garbage records, and `verify` lists the packs once more.
- **Later:** [a copy that was lost without a restart](backup-pack-keeps-one-copy-after-store-removal.md) was still not repaired.
- **Tests:** `TestPackThatOnlyABackupNamesIsRepaired`, `TestCopiesOfAPackThatOnlyABackupNamesAreCounted`, `TestDamagedCopyOfAPackThatOnlyABackupNamesIsReplaced`.
