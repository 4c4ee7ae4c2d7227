# Backups and payloads stayed on one store or in one zone

- **Found by** two independent model testers, of the operator's tools and of the core.
- **Symptom:** after zones were added, the loss of one zone destroyed the backup. After a store died, payloads kept one copy while `status` passed.
- **Cause:** objects without an entry were repaired only beside a pack's repair or a store's start, and only by their copy count.
- **Fix:** they are also repaired in each controller's first inventory and whenever the reachable stores or their zones change, and they get a second zone.
- **Test:** `TestObjectsWithoutEntriesAreRepairedWhenNoPackIs`.
