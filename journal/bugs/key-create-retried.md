# A lost reply created two keys

- **Found by** an independent model tester of the clients.
- **Symptom:** `key create` left a second valid key. `key revoke` revoked the key, then reported `key_not_found` and no unconfirmed nodes.
- **Cause:** the client retried requests that were not idempotent.
- **Fix:** the client generates the secret and sends its hash, so a retry stores the same key. Before a deletion it checks that the key, tenant or node exists, and then sends `missing_ok`.
- **Rejected:** taking a 404 after any failed attempt for success. With a mistyped ID and one dead gateway, that reports a revocation that did not happen.
- **Cost:** one more request for each deletion.
- **Test:** `TestChangesApplyOnceAfterALostReply`.
