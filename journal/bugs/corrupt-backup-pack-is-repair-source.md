# Repair copied a corrupt copy of a pack that only a backup names

- **Found by** an independent model tester of storage.
- **Symptom:** with a flipped bit in one copy and the other's store down, the pack got a second corrupt copy and counted as replicated.
- **Cause:** the repair took checksums only from entries, not from garbage records.
- **Fix:** it checks the source against the garbage record. It copies unchecked bytes only if every store answers and every recorded location is still
  configured: no intact copy exists then, and the damage may be confined to files that no backup needs.
- **Cost:** otherwise the repair fails until the store returns or the pack is collected, and restarted stores stay unready meanwhile, as with a live pack.
  A pack whose record has no checksum is still copied unchecked.
- **Test:** `TestCorruptCopyOfABackupPackIsNoRepairSourceWhileAnotherIsUnreachable`.
