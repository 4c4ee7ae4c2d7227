# A restore dropped a tenant that only a paused gateway knew

- **Found by** a model's attempt to break [an earlier fix](restore-drops-events-of-missing-tenant.md).
- **Symptom:** a tenant was created without a controller. A gateway was paused during `finish-restore`, and then acknowledged an event that was never stored.
- **Cause:** the queue nodes forgot the tenant when they loaded the restored view, before `finish-restore` asked them. They need not have seen it at all.
- **Fix:** during an unfinished restore, a node keeps and saves the tenants that the restored store lacks, and reports them. A tenant gets a key only once the backups
  have it, or the views of most members of a data partition. `finish-restore` needs most members of every partition, so one of them reports it.
  The first part alone failed when the queue nodes were stopped before the tenant was created. The key is now refused there.
- **Rejected, not built:** keeping the records of an unknown tenant. They cannot be made visible once its ID is used again.
- **Cost:** each new key takes one call to every queue node. A new tenant gets no key while both the change log and every partition are unavailable.
- **Left,** and [fixed later](first-key-precedes-change-log.md): a view is saved up to 1 s after it changes. The tenant is still lost if the metastore and those queue nodes crash in that time, the log lacks it, and no other reachable node knows it.
- **Tests:** `TestNodeReportsTheTenantsThatAnUnfinishedRestoreLacks`, `TestTenantGetsNoKeyWhileNoRestoreWouldFindIt`.
