# A manifest that was lost before the controller had read it was not rebuilt

- **Found by** an independent test of the operator's tools. The first fix was [withdrawn](rebuild-gives-pack-to-other-tenant.md).
- **Symptom:** queries of its time range got 503 `manifest_unreadable` until its files expired, although its packs were intact.
- **Cause:** nothing proved which unreferenced packs it had. One with the right numbers may be another tenant's.
- **Fix:** from cluster version 4 on, the entry has a 64-bit digest of its packs' names. The controller searches the unreferenced packs again, and uses the only assignment if its packs have that digest.
  They are then the original ones, so the original assignment was among those searched. Storing the names would take up to 16 KiB in each entry, which sealing exists to avoid.
- **Left:** a manifest that was written before the raise has no digest until it is rewritten. An orphan with the same numbers as one of the packs makes the search ambiguous, and prevents the rebuild.
- **Cost:** up to 10 bytes in each entry. While such a manifest is lost, the controller reads the footers of the unreferenced packs, for at most a twentieth of the time.
- **Tests:** `TestLostManifestIsRebuiltFromItsPacks`, `TestLostManifestTakesNoEqualOrphan`, `TestKnownBugManifestOfClusterVersion3IsNotRebuiltIfItIsLostBetweenTerms`.
