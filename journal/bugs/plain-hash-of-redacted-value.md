# Queue records and files had plain hashes of redacted values

- **Found by** a review of the design.
- **Symptom:** a record with a redacted ID or content key had the sum of the hashes of its original fields. Subtracting the visible ones left the hash of the redacted value alone. Files kept a fingerprint of the original
  key and a hash of the original body, either of which confirms a guess.
- **Cause:** none of these hashes had a key.
- **Fix:** the gateway [encrypts](../sent-hashes.md) each of them, with a key that the bucket has only in wrapped form.
- **Cost:** cluster version 4. If the cluster secret is replaced without a rotation, late retries of the requests that rules had changed are stored again.
- **Left:** the request ID in a queue record or a payload, and the keys in the claim logs, are SHA-256 hashes without a key. They go with the record, and with the window.
- **Test:** `TestNoHashOfARedactedValueCanBeComputedWithoutTheKey`, `TestRedactionKeyOutlastsARotationOfSecrets`, `TestSecretAndAdminTokenRotateUnderLoad`.
