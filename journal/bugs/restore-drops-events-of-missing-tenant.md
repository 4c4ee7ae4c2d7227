# After a restore, a gateway acknowledged events of a missing tenant

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a tenant was created without a controller, and the metastore was restored at other addresses. A gateway with the old view acknowledged the tenant's first 20 events after `finish-restore`, and none was stored.
- **Cause:** missing tenants were found only by one scan of the queue. Any other counted as deleted.
- **Fix:** before that scan, `finish-restore` also takes the missing tenants from the view of every node that answers. A view replaces no incarnation: it can be that of a store that was bootstrapped by mistake, and would then delete the real tenant.
- **Cost:** a node that does not answer delays the command by up to 10 s. A tenant without events can be recovered.
- **Left,** and [fixed later](restore-drops-tenant-of-paused-gateway.md): a tenant that only unreachable nodes know. Refusing to finish while a gateway is silent would block every restore after the loss of one.
- **Test:** `TestTenantInTheViewOfANodeIsRecoveredUnlessItsIDIsInUse`.
