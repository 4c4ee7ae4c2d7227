# Quarantined records outlived retention and tenant deletion

- **Found by:** a review of the docs and the journal.
- **Symptom:** a record that could not be replayed never expired, and kept its whole pack, with the bytes of deleted tenants.
- **Cause:** retention skipped these records, and compaction moves only segments.
- **Fix:** the record expires as a segment of its commit would. After a failed replay it moves to its own pack if the old one has a deleted tenant's bytes. Payload collection lists the quarantine twice, so that it cannot miss a moving pointer.
- **Cost:** a record that is not replayed within the retention never becomes visible. A move restarts its retention.
- **Test:** `TestQuarantinedRecordDoesNotKeepBytesOfDeletedTenant`, `TestQuarantinedRecordExpiresWithItsTenantsRetention`.

## A record with an unreadable header

- **Cause:** it names no tenant, so no retention applied. This was known from the code, and not shown on processes.
- **Fix:** it expires once a record of every tenant in the same commit would. A cluster without tenants keeps it until one is created.
- **Test:** `TestRecordWithoutATenantExpiresWithTheLongestRetention`.
