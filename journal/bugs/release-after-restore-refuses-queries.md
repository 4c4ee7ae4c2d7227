# A key's release after a restore refused its tenant's queries

- **Found by:** An independent test of the [fix for replayed requests](restore-hides-replayed-requests.md), which caused it. No release has it.
- **Symptom:** Requests were withheld before a restore, and released at any time after it. The tenant's queries got 503 until the last was replayed.
- **Cause:** A released record is deferred, and its queue offset preceded the restore.
- **Fix:** The restore lists the keys that have released records, and only those count. Leaving out all released records would have hidden a request that was released and replayed just before the loss.
- **Cost:** None.
- **Test:** `TestListingIsRefusedWhileItsTenantHasADeferredRecordFromBeforeARestore`.
