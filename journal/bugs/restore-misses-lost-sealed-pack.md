# A restore reported no loss although a sealed pack was missing

- **Found by** reading the code, and reproduced by an independent test of the operator's tools.
- **Symptom:** the restore printed `no acknowledged event was lost`, and `zorvane verify` exited with 1.
- **Cause:** with the whole change log, the restore checked only the objects of the metastore's own entries, so that its time would not grow with the history.
- **Fix:** it lists the bucket and reads every manifest, once. A missing pack or an unreadable manifest needs `--accept-data-loss`, as a missing unsealed pack always did.
- **Cost:** one listing of all packs during a restore, which was not measured at full size. The listing keeps hashes, so 25 million packs with two copies take 400 MB.
- **Test:** `TestNoSubsetOfStoppedStoresHidesALostSealedPack`, which replaces the test that forbade the listing.
