# One tenant's long `query_timeout` delayed every deletion

- **Found by** reading the code.
- **Cause:** garbage collection waited for the longest timeout of any tenant.
- **Fix:** the controller remembers the tenants of each pack that it replaces, and waits only for theirs.
- **Open:** its successor does not know them. Storing them would change the garbage record, which the previous release could not decode during an upgrade.
- **Test:** `TestLongQueryTimeoutKeepsOnlyThePacksOfItsTenant`.

An independent model tester of the core showed that the fix helps little once that tenant ingests: a writer's pack holds all tenants of its commit, and waits for their longest timeout (`shared-pack-blocks-erasure.py`).
