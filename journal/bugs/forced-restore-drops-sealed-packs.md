# A forced restore dropped sealed packs that still existed

- **Found by** reading the code, as the limit of [an earlier fix](restore-skips-manifest-of-reused-lease.md), and reproduced by an independent test of the operator's tools.
- **Symptom:** `0 were found again`, and 0 of 10 events, although their pack and a later manifest existed.
- **Cause:** the search for later manifests skipped every lease from before the restored revision but one. A controller may first use a lease long after its grant.
- **Fix:** the restore reads the ends of every pack that the restored store does not name. A manifest with an earlier lease may be an older orphan, so its entries count only if they fit into the sums of the collected manifest.
- **Left:** a pack that was unsealed after the restored revision and not sealed again is in no manifest.
- **Cost:** two to four small reads for each unreferenced pack, in a restore without the whole log.
- **Tests:** `TestRestoreOfAnOldFileFindsALaterManifestWithAnEarlierLease`, `TestEarlierOrphanManifestRevivesNoReplacedPack`, `TestKnownBugForcedRestoreDropsAPackThatWasUnsealedSince`.
