# `finish-restore` missed the tenants that a halted view kept

- **Found by** an independent model tester of the restore fixes.
- **Symptom:** as in [the earlier case](rollback-drops-tenant-of-isolated-gateway.md), but `finish-restore` ran before the queue nodes had loaded the restored store. It reported no loss, and a gateway then acknowledged an event that was never stored.
- **Cause:** the command asked only for views newer than the restored revision. A halted view has the rolled-back revision, so the nodes sent empty replies, which counted as answers.
- **Fix:** it asks for every view. A tenant that was deleted before the restored revision is not recreated, since its incarnation is not above that revision.
- **Cost:** every node sends its view to the command.
- **Tests:** `TestNodeReportsTheTenantsThatAHaltedStoreLacksAtAnyRevision`, `TestTenantDeletedBeforeTheRestoredRevisionIsNotRecovered`.
