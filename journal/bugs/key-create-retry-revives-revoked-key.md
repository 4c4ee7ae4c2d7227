# A retry of key create stores a revoked key again

**Open.** `test/knownbugs/metastore/key-create-retry-revives-revoked-key.py` shows it.

- **Found by:** An independent model tester of key creation.
- **Symptom:** The reply was lost, another operator revoked the listed key, and the command then printed a working key with that ID.
- **Cause:** The retry sends the same hash, and a revocation leaves no record of it.
- **No fix was tried.** It needs a tombstone for each revoked key.
