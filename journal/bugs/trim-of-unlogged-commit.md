# A writer could trim a commit that no log had

- **Found by** a review of the code.
- **Symptom:** none was seen. After a restore, another writer could repeat a commit between the first one's sync and its read of the position.
- **Cause:** the position was read only after the sync.
- **Fix:** it is read before the sync too, in the same generation.
- **Cost:** one more read of the metastore for each trim, off the commit's path.
- **Test:** `TestCommitThatFollowsTheSyncIsNotTrimmed`.
