# Backups and payloads stayed on one store or in one zone

- **Found by** an independent model tester of the operator's tools. The case of a dead store was found by reading.
- **Symptom:** after zones were added, the loss of one zone destroyed the backup.
- **Cause:** objects without an entry were repaired only beside a pack's repair or a store's start, and only by their copy count.
- **Fix:** they are also repaired in each controller's first inventory and whenever the reachable stores or their zones change, and they get a second zone.
- **Test:** `TestObjectsWithoutEntriesAreRepairedWhenNoPackIs`.
