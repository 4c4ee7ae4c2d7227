# A forced restore dropped the claims that had moved

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** retries left 72 rows for 50 requests.
- **Cause:** every claims partition that the file lacked was adopted into shard 0.
- **Fix:** its shard is derived from its first claim.
- **Test:** `TestAdoptedClaimsPartitionKeepsItsShard`.
