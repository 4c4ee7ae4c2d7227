# A retried deletion also deleted the next tenant with that ID

- **Found by** an independent model tester of restores.
- **Symptom:** `zorvane tenant delete` retried 503 `not_backed_up` while the ID was created again. The new tenant and its 20 events were deleted.
- **Cause:** the request named only the ID. A lost reply had the same effect, and [the wait for the log](restore-revives-revoked-key.md) made retries last for a whole outage.
- **Fix:** the client sends the incarnation that it read, or 0 if there was none, and the transaction deletes no other.
- **Test:** `TestRetriedDeletionKeepsARecreatedTenant`.
