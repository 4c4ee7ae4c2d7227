# Large requests delay other tenants

**Found by** the `awkward` scenario: the largest quiet tenants' ingest p99 was 232-373 ms on a gateway of 2 cores. A log of each request's stages put most of that in the wait for a decode slot.

**Causes.**

1. A large request is charged its estimate, and refunded while it waits for a large slot. If the queue's virtual time had followed the charge, it had also moved every idle tenant. The refund then
   put the heavy tenant before all of them: the log has 60 ms in which only its requests were granted. Any estimate that is too high, as for CSV, could do the same.
2. A large decode ran for up to 400 ms beside all slots, which its tenant's small requests also filled. It was charged its bytes, not its CPU time.

**Fix.** A refund restores at most the credit that the tenant had at the grant, or half of the full credit. A large decode counts as a slot for its own tenant, and is charged its CPU time. If its tenant has no credit,
it pauses between events while a tenant that was served less waits for a slot, for about 1 s at most.

**Result.** The quiet median fell from 53-55 to 28-33 ms. **The p99 is not fixed:** each build missed 300 ms in one of three runs, and the script, which has the cluster and the driver on one CPU, still fails.
[overload.md](../overload.md#where-quiet-requests-wait) has every run and what remains.

**Cost.** Such a request can take 1 s longer on a busy gateway. Decompression and encoding still cannot be preempted.

**Tests.** `TestRefundPutsNoTenantBeforeAQuietOne`, `TestPreemptibleRequestCountsAsASlotOnlyForItsTenant`, `TestYieldBlocksWhileAnotherTenantWaitsForASlot` and `TestLargeDecodePausesWhileAnotherTenantWaitsForASlot`.
