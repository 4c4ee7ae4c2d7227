# A retry across a raise of the cluster version was stored twice

- **Found by:** An independent model tester of the storage.
- **Symptom:** CSV and text with a `{` were sent with an `Idempotency-Key` before `raise-version`, and retried after it: 4 rows for 2 events.
- **Cause:** The fix for [a corrected `Content-Type`](corrected-content-type-dropped.md) changed request IDs at a cluster version, also those of keyed requests.
- **Fix:** No ID depends on the version, and that version is gone. The `Content-Type` enters only the ID of a keyless request.
- **Measured:** Eight requests were sent twice to `cda77a7`, and twice after the upgrade. Keyed text and JSON, keyless JSON, and keyless ASCII declared as Latin-1
  gave one row each. Keyless Latin-1 with a non-ASCII byte gave two. Keyless NDJSON and log lines as `text/plain` gave three: `cda77a7` stores each copy, and this release one.
- **Cost:** A resend with a corrected `Content-Type` and the same key is a retry, as in `cda77a7`.
- **Test:** `TestIDOfAKeyedRequestIgnoresTheContentType`.
