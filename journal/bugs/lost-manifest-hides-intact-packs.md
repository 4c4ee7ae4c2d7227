# A lost manifest hid its intact packs for good

- **Found by** reading the documents, and reproduced by an independent test of the operator's tools.
- **Symptom:** queries of its time range got 503 `manifest_unreadable`, and its packs neither expired nor were erased.
- **Cause:** only the manifest named its packs and their tenants.
- **Fix:** the controller [rebuilds it](../salvage.md#a-lost-manifest) from the footers of the unreferenced packs, if exactly one set of them has the sums of its entry.
- **Left:** a manifest with several packs that many small tenants share, and one of whose packs is lost too.
- **Cost:** the controller reads every copy of those packs once. Their files expire with the newest file of their table in that manifest.
- **Tests:** `TestLostManifestIsRebuiltFromItsPacks`, `TestAssignmentIsTheOriginalOneOrNone`, `TestKnownBugLostManifestOfManySmallTenantsIsNotRebuilt`.
- **Later:** the rebuild from unreferenced packs was [withdrawn](rebuild-gives-pack-to-other-tenant.md), and returned with [a digest](manifest-lost-between-terms.md).
