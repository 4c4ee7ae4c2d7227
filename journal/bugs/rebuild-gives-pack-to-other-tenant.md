# A rebuilt manifest gave one tenant the pack of another

- **Found by** an independent test of the rebuild.
- **Symptom:** two manifests and the pack of one were lost. Their files had equal sizes, row counts and time ranges. Both were rebuilt from the remaining pack, so one tenant read the other's event, and its deletion destroyed that pack.
- **Cause:** the only assignment is the original one only if no pack is lost, and each manifest was solved alone.
- **Fix:** all unreadable manifests are solved before any swap. One is rebuilt only if no other may have one of its packs; a manifest without a solution may have each pack that fits it. The entry of an expired
  or deleted one stays while another lost manifest overlaps its time range, since its packs would otherwise become candidates.
- **Left:** an orphan that has exactly the sizes, row counts and times of a pack that was lost with its manifest. A file does not name its tenant, and a section's checksum covers revisions and locations that no pack has.
- **Cost:** a manifest that cannot be rebuilt also blocks those whose packs fit into its sections.
- **Tests:** `TestLostManifestTakesNoEqualPackOfAnotherTenant`, `TestKnownBugOrphanWithTheNumbersOfALostPackIsAssigned`.
