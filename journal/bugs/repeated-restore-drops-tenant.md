# Repeating a restore lost a new tenant

- **Found by** two independent model testers.
- **Symptom:** a tenant was created during an unfinished restore. After steps 2 and 3 were repeated, 0 of its 500 events remained.
- **Cause:** both attempts issued the same revisions, and only incarnations below them were recovered.
- **Fix:** tenants, keys and the set of partitions cannot change until the restore is finished. Every incarnation after the restored revision is recovered.
- **Cost:** a revocation also waits for `finish-restore`.
- **Test:** `TestTenantsAndKeysDoNotChangeDuringAnUnfinishedRestore`, `TestRecoveredTenantExpiresNothing`.
