# After a lossy restore, `verify` missed packs of a backup that never named them

- **Found by** an independent model tester of the operator's tools.
- **Cause:** the garbage record of the dropped entries had the revision 0, so every earlier backup appeared to name their packs.
- **Fix:** it has each entry's revision.
- **Test:** `TestRestoreNamesNoDeletedPack`.
