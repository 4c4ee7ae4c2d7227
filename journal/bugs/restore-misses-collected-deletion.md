# A restore committed deleted events once the deletion's object was collected

- **Found by** a reading of [the previous fix](restore-adopts-deleted-events.md). No release had the bug.
- **Symptom:** The change log had lost its end, only the bucket survived, and the deletion's object was gone. The restore committed a pack with 10 deleted events. In unit tests, it also missed a deletion
  if the log ended between the intent and the entry, and applied one before a commit that it had covered.
- **Cause:** The deletion's object was the only evidence of the deletion. A pack can outlast it, and its intent has only a lower bound of the entry's revision.
- **Fix:** The controller uploads an empty [tombstone](../salvage.md#commits-after-the-end-of-the-change-log) with that revision before the deletion's record. A restore applies the deletion at that revision.
  If the object is gone, it commits no pack, and prints the time from which to repeat deletions.
- **Left:** As after a gap, such a deletion is undone for the files that the restored store names. Tombstones are not repaired, so a loss of both copies brings the bug back.
- **Cost:** One upload for each entry of a deletion, and one listing of each store for each pruning and restore. If the object is gone, the commits of the lost end stay in `leaked` packs. No time was measured.
- **Tests:** internal/backup/tombstone_test.go, `TestPredicateEndsWithItsEntryFromClusterVersion4On`.
