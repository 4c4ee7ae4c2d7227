# A rebuilt manifest gave one tenant the pack of another

- **Found by** an independent test of the rebuild.
- **Symptom:** two manifests and the pack of one were lost. Their files had equal sizes, row counts and time ranges. Both were rebuilt from the remaining pack, so one tenant read the other's event, and its deletion destroyed that pack.
- **Cause:** the only assignment is the original one only if no pack is lost, and each manifest was solved alone.
- **Tried:** solving all lost manifests before any swap, and refusing those that may share a pack. An orphan with equal numbers could still be taken. A file does not name its tenant, and a section's checksum covers revisions and locations that no pack has.
- **Fix:** a manifest is rebuilt only by a controller that has read it, and so knows its packs.
- **Cost:** a manifest that was lost before a term had read it gave 503 until its files expired, as in the previous release. That was [fixed later](manifest-lost-between-terms.md) for new manifests.
- **Test:** `TestLostManifestTakesNoEqualPackOfAnotherTenant`.
