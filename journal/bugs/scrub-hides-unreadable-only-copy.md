# The status stayed healthy when the only copy was unreadable

- **Found by** an independent model tester of the promises.
- **Symptom:** with EIO on a pack's only copy, queries got 503 and `zorvane status` exited with 0.
- **Cause:** the scrub left read errors to the inventory, which saw the object in its listing.
- **Fix:** an object is reported if a location lists it, and no copy can be read before or after that listing.
- **Test:** `TestScrubReportsAnUnreadableOnlyCopy`.
