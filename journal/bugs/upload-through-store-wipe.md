# An upload in flight through a store's wipe kept one copy

- **Found by** a review of the [start marker](../health-signals.md).
- **Symptom:** the wiped store was ready, so an operator could replace the next disk, while the object had one copy until the next listing.
- **Cause:** the first copy was lost and the second not yet written when the controller listed the stores.
- **Fix:** an upload that took a second or more asks each store for its copy, and fails if one is gone. For shorter uploads, the controller waits a second between
  a new start marker and its listings. That case was shown only in the controller's test, not with processes.
- **Cost:** one HEAD request per copy of such an upload, for at most a second. With several stores, a restarted one is ready a second later.
- **Test:** `TestPutFailsIfACopyIsLostWhileTheOtherIsUploaded`, `TestListingsWaitForTheUploadsThatBeganBeforeAStoreRestarted`.
