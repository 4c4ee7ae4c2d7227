# Counts fell after a restore

- **Found by** an independent model tester.
- **Symptom:** with `allow_stale` and `min_snapshot`, a count fell from 600 to 100, and paging ended early.
- **Cause:** a restored snapshot has a higher number than those that it has not caught up with.
- **Fix:** catalogs refuse every listing until the queue's records are committed again.
- **Test:** `TestStaleListingIsRefusedWhileARestoredSnapshotIsIncomplete`.
