# The queue nodes forgot a tenant when they loaded a rolled-back metastore

- **Found by** an independent model tester of the restore fixes.
- **Symptom:** the change log lacked a tenant, a gateway was cut off, and the metastore started from an old disk before its restore. The gateway then acknowledged an event that was never stored.
- **Cause:** a node [kept the tenants that a store lacks](restore-drops-tenant-of-paused-gateway.md) only during an unfinished restore.
- **Fix:** it keeps them in a halted cluster too.
- **Cost:** none. A node that loads the old store before the rollback is detected still forgets them; that was [reproduced and fixed later](first-key-precedes-change-log.md).
- **Test:** `TestNodeKeepsTheTenantsThatAHaltedStoreLacksUntilTheRestore`.
