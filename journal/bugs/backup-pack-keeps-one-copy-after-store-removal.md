# A pack that only a backup named kept one copy after a store was removed

- **Found by** CI, in `TestReplacingANodeOfEveryRoleUnderLoad`. Three copies of the test at once failed 6 times in 11 runs.
- **Symptom:** after the documented removal of an object store, `zorvane verify` reported `a pack that only a backup names has 1 copies`. Nothing repaired it.
- **Cause:** the catalogs are rolled first, so the writers upload to the removed store for a while. The new controller takes a backup, which names those packs.
  If compaction replaced all of them before the next inventory, no entry was degraded. Packs without an entry were repaired only at the start of a term,
  after a store's restart, or beside a degraded entry. A copy that was deleted from a running store stayed missing for the same reason.
- **Fix:** every inventory counts the listed copies of the packs that a backup names, and repairs the objects without an entry if one has too few.
  Other replaced packs start no repair, because garbage collection may be deleting them.
- **Cost:** an inventory that lists a pack without an entry and with too few copies reads the garbage records and the backups once more.
- **Tests:** `TestBackupPackIsRepairedWithoutARestartOfAStore`. The process test now also waits for `verify` before it stops the store, as the manual says.
