# One tenant's long `query_timeout` delayed every deletion

- **Found by** reading the code, and by an independent model tester of the core.
- **Cause:** garbage collection waited for the longest timeout of any tenant.
- **First fix, replaced:** the controller remembered the tenants of each pack that it replaced. Its successor did not know them, and a writer's pack
  has all tenants of its commit, so it still waited for their longest timeout.
- **Fix:** the garbage record has the tenants. See [erasure.md](../erasure.md#replaced-packs).
- **Tests:** `TestLongQueryTimeoutKeepsNoErasedDataOfAnotherTenant`, `TestDeletedTenantsEventsLeaveEveryDiskBesideALongQueryTimeout`.
