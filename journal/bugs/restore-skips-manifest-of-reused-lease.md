# A forced restore skipped a manifest with a reused upload lease

- **Found by** an independent test that restored a file older than every retained backup, with `finish-restore --accept-data-loss`. It printed
  `0 were found again` and dropped sealed packs that still existed. `resume-gc --accept-data-loss` would delete them as orphans.
- **Cause:** the search for later manifests read only the objects whose upload lease was granted after the file's revision. The controller uses one lease
  for a minute, so a manifest that was uploaded within a minute of that revision can have an earlier one.
- **Fix:** the search also reads the objects with the newest lease among the file's manifests.
- **Limit:** it misses a lease that was granted before the file's revision, and whose first manifest was committed after it.
- **Test:** `TestRestoreOfAnOldFileFindsALaterManifestWithAnEarlierLease`.
