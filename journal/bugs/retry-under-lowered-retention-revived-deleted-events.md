# A retry under a lowered retention brought deleted events back

- **Found by** an independent test of what tenants administer.
- **Symptom:** events were deleted, the retention was lowered, and their request was sent again. The deleted events were stored. After a raise of the retention, the others were there twice.
- **Cause:** lookups did not list soft-deleted files, which had the fingerprints and the request IDs.
- **Fix:** lookups list them. They answer only for erased events, since a new import must not depend on a file that may be destroyed. A request whose ID they have is compared with the erased events even if it has an
  `Idempotency-Key`, and is dropped if `Zorvane-First-Attempt` declares it a retry.
- **Cost:** a late resend reads the footers of soft-deleted files too.
- **Left:** [an undeclared resend is still stored twice after a raise](../sent-hashes.md#soft-deleted-files).
- **Test:** `TestResendUnderALoweredRetentionIsStoredWithoutItsDeletedEvents`, `TestDeclaredRetryUnderALoweredRetentionIsStoredOnce`.
