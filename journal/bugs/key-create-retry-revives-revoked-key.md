# A retry of key create stored a revoked key again

- **Found by:** An independent model tester of key creation.
- **Symptom:** The reply was lost, another operator revoked the listed key, and the command then printed a working key with that ID.
- **Cause:** The retry sends the same hash, and a revocation left no record of it.
- **Fix:** A [tombstone](../revocation.md#a-revocation-is-a-record-not-an-absence). The command also sends the tenant's incarnation, so a retry adds no key to a recreated tenant.
- **Cost:** One more request for each creation.
- **Tests:** `TestRetriedKeyCreationRevivesNoKey`, `TestKeyStaysRevokedThroughARollbackAndARestore`.
