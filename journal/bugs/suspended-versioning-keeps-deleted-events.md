# Suspended versioning keeps deleted events

An independent model tester of the core found it on MinIO: packs that were written with versioning stayed after it was suspended and their tenant was deleted.

- **Cause.** Versions are erased only if the reply to a deletion names a delete marker. The result suggests that MinIO omits that header while versioning is suspended. Nothing lists the versions of earlier deletions.
- **Fix.** After each batch of deletions, the controller lists the versions of one object, and erases the batch's if it finds a delete marker. The inventory and the
  collection of payloads also list the objects behind a marker. They erase one only by the rule for an existing object: an orphan, or a trimmed payload. So
  the versions of a live pack that someone else deleted stay.
- **Cost.** An external bucket gets a listing of versions for each listing of objects and each batch of deletions, also if it refuses them.
- **Limits.** Versions of backups that were pruned before the permission was granted stay; they hold no events. Without the permission to list, a store whose replies show no marker gets no warning.
- **Tests.** `TestVersionsOfDeletedObjectsAreErasedOnlyIfTheyAreGarbage`, `TestDeletedObjectsAreListedAcrossPagesAndErasedWithoutNewMarkers`.
- **Gap,** found by an independent model tester of storage: pruned backups and change log objects stayed as versions. Pruning now lists the versions of each
  pruned backup and log, and erases those that it would delete (`TestPruningErasesOnlyTheVersionsOfPrunedObjects`). If that listing fails, a backup's versions stay.
