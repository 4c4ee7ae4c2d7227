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

## A second attempt, not adopted

**Where the time goes.** In logs of each request's stages, much of the quiet tail is in the first second of the first noisy block, while the gateway's heap grows from about 140 to 440 MB.
`body.Read` runs before admission, so no slot limits it. In one execution trace, its copies into new buffers held a Go processor for 23-29 ms each, probably in page faults.
A collection ended meanwhile. In that trace 272 waits were for the runtime's semaphore in `gcMarkDone`, which wakes one goroutine at a time, and they took up to 280 ms. All three readers of the queue's replies
waited there for 230-254 ms, so no append finished. Apart from such stalls, a decode of 0.4 ms often holds its slot for 7-10 ms on a gateway of one CPU.

**Attempt.** For buffers over 1 MiB, `growBuffer` copied 64 KiB at a time with `runtime.Gosched` before each (*yield*). A second build also held one mutex of the process around the allocation and the copy.

The figures are the highest ingest p99 of the three quiet groups, in ms, with the script's flags except `--check-digests`. *Disjoint* has the gateway on one vCPU, the other roles on two and the driver on one, at `--peak-rate 300000`,
with alternating builds. *Shared* has everything on one vCPU at 60,000, as the script does, with the builds side by side. The VM's other CPUs were busy. No quiet tenant got a 429, and no freshness p99 exceeded 4 s.

| CPUs | unchanged | yield | yield and mutex | those, without huge pages |
|---|---|---|---|---|
| Disjoint | 246; 492; 344; 482 | 294; 223; 294; 251 | 159; 318; 141; 218 | |
| Shared | 909; 612; 840 | 636; 501; 746 | 746; 437; 338 | |
| Disjoint, one pair, with the stage log | 318; 294; 294 | | 404; 183; 223 | 300; 223; 256 |
| Shared, with the stage log | 731 | | 373 | 1,086; 532 |

Earlier runs of the unchanged code had 128 (disjoint, at 60,000), and with the stage log 388 and 365 (disjoint; the second was traced) and 2,596, 927 and 823 (shared).

**Why it was not adopted.** Both builds look better, but their ranges overlap those of the unchanged code, and every run on a shared CPU still missed 300 ms. The mutex would also make
the large bodies of all tenants wait for each other under normal load. A limit per tenant on concurrent reads of large bodies was not tried.

The expected failure `TestKnownBugIsolationBesideLargeRequests` shows the remaining delay, though not in every run.
