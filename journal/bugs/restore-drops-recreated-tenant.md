# A restore dropped the events of a recreated tenant

- **Found by** a model's attempt to break [an earlier fix](restore-drops-events-of-missing-tenant.md).
- **Symptom:** a tenant was deleted and created again without a controller. The restore brought back the first one, and 20 events that a gateway then acknowledged for the second were lost.
- **Cause:** the second tenant got a key before the log had the deletion.
- **Fix:** each deletion writes the key `critical-change`. While the backups lack both that write and a tenant, the creation of its keys waits for the log.
- **Cost:** up to four reads for each new key. After a deletion or a raise of retention has got `not_backed_up`, no new tenant gets a key until the log works.
- **Rejected then,** and [built later](first-key-precedes-change-log.md): a wait before the first key of every tenant. It would add a flush, up to 200 ms, to each, and end their creation without a controller, which a process test of restores relies on.
- **Tests:** `TestRecreatedTenantGetsNoKeyWhileARestoreWouldReplaceIt`, `TestRevisionIsBackedUpByAFlushOrABackup`.
