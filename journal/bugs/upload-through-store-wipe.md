# An upload in flight through a store's wipe kept one copy

- **Found by** a review of the [start marker](../health-signals.md).
- **Symptom:** the wiped store was ready, so an operator could replace the next disk, while the object had one copy until the next listing.
- **Cause:** the first copy was lost and the second not yet written when the controller listed the stores.
- **Fix:** an upload that took a second or more asks each store for its copy, and fails if one is gone. A wipe, restart and listing within one second would still be missed.
- **Cost:** one HEAD request per copy of such an upload, for at most a second.
- **Test:** `TestPutFailsIfACopyIsLostWhileTheOtherIsUploaded`.
