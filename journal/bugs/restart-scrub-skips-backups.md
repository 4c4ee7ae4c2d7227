# A corrupt store became ready before its backups were scrubbed

- **Found by** an independent test of the operator's tools.
- **Symptom:** a store with zeroed files became ready while its copies of the backups, the change log and the replaced packs were still zeroed. The loss of a second disk then left no usable backup.
- **Cause:** the inventory that requested the scrub of the backups also deleted the start marker, and nothing scrubbed the other objects without an entry.
- **Fix:** the marker stays until that scrub has ended, and it covers each object with a known checksum: backups, the change log, payloads and replaced packs.
- **Cost:** such a store is ready one inventory later, and only while every store answers. A sign of a corrupt backup now also has the payloads and replaced packs read once.
- **Test:** `TestCorruptStoreIsReadyOnlyAfterItsObjectsWithoutAnEntryAreReplaced`.
