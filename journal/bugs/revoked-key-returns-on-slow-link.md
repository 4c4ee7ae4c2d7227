# A gateway confirmed a revocation, and then accepted the key

- **Found by** an independent model tester with a history checker.
- **Symptom:** with a slow link to the metastore, a key that was created and revoked within the delay worked for as long as it had existed.
- **Cause:** the gateway had seen neither change, so its keys equalled the peer's, and it confirmed without adopting the peer's revision. Its watch then delivered the creation.
- **Fix:** a confirmation always adopts the revision, so the watch is replaced by a load that is at least as new. The periodic poll still skips equal contents, since it would loop otherwise, and it confirms nothing.
- **Test:** `TestDelayedCreationDoesNotUndoAConfirmedRevocation`.
