# One tenant's long `query_timeout` delayed every deletion

- **Found by** reading the code.
- **Cause:** garbage collection waited for the longest timeout of any tenant.
- **Fix:** the controller remembers the tenants of each pack that it replaces, and waits only for theirs.
- **Open:** its successor does not know them. Storing them would change the garbage record, which the previous release could not decode during an upgrade.
- **Test:** `TestLongQueryTimeoutKeepsOnlyThePacksOfItsTenant`.

An independent model tester of the core showed that the fix helps little once that tenant ingests: a writer's pack holds all tenants of its commit, and waits for their longest timeout (`shared-pack-blocks-erasure.py`).

Two fixes for the successor were designed and not built. Each adds a section to the garbage record, at which every earlier build stops.

- The tenants of each pack: a writer's pack can have thousands, and its record stays in the metastore until the backups that name it are pruned.
- The longest timeout at the swap: a tenant has no revision of its limits, so the successor cannot see a later raise, and could delete the files of a running query.

The expected failure `test/knownbugs/storage/long-query-timeout-blocks-erasure.py` shows the delay after a change of controller.
