# A copy whose reads failed was never replaced

- **Found by** an independent model tester of storage.
- **Symptom:** with EIO on one file, 25 scrubs failed and the object kept one usable copy.
- **Cause:** only a checksum mismatch was repaired.
- **Fix:** the scrub and `verify --delete-corrupt-copies` overwrite an unreadable copy from an intact one. Overwriting is safe where deleting is not: if the store is only down, the write fails and the copy stays.
- **Test:** `TestUnreadableCopyIsOverwritten`.
