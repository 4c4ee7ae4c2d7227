# A repeated `tenant delete` misses a tenant that a restore brings back

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a deletion gets 503, and the repeated command retries through a restore. It ends with 404, but the tenant and its keys work.
- **Cause:** the client sends `incarnation=0` after its GET gets 404, and `DeleteIncarnation` treats every other incarnation as missing, even an earlier one.
- **Fix:** `incarnation` is an upper bound. After a 404 the client takes it from the new `max_incarnation` of the list of tenants, which is that list's revision.
  Tenants that are created later exceed it, also after a restore. Without `--yes`, the command reads the tenant again after its wait, and asks if it is back.
- **Cost:** deleting a missing tenant lists all tenants.
- **Test:** `TestRepeatedDeletionDeletesATenantThatARestoreBringsBack`.
