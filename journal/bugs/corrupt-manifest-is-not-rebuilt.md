# A manifest that became corrupt during a term was not rebuilt

- **Found by** an independent test of the rebuild.
- **Symptom:** queries got 503 `manifest_unreadable` until the catalog restarted, although the scrub had reported the manifest.
- **Cause:** the controller had read it earlier, and the listing had its size, so nothing started a rebuild.
- **Fix:** each inventory also rebuilds the manifests in the scrub's record of corrupt objects.
- **Left:** the rebuild waits until the scrub reaches the manifest, and does not happen if the term ends first.
- **Cost:** one read of the metastore for each inventory.
- **Test:** `TestManifestThatBecomesCorruptDuringATermIsRebuilt`.
