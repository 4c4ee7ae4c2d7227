# Small bodies took a gateway past 2 GB

- **Found by** a review of the limits that the documentation admits.
- **Symptom:** four requests at once that flatten to about 250 MB each took a gateway to 2,102 MiB.
- **Cause:** each of the four slots for large decodes allowed a batch of 256 MiB, eight times the largest body.
- **Fix:** those slots allow 64 MiB. A request that passes that is decoded again in a single slot, which tenants share by weight. The same load peaks at 1,052 MiB.
- **Cost:** such a request decodes its first 64 MiB twice, and gets 429 after waiting 2 s for the slot.
- **Not done:** decoding is still outside `--request-memory-mib`. One such batch exceeds a tenant's half of the smallest budget, so it would never be admitted.
- **Tried and reverted:** each large decode reserved twice the limit of its batch from the budget, and a batch could have a quarter of the budget.
  At 256 MiB, four requests of 28 million values raised the peak RSS by 316 MiB, but only because they got 413, under the documented limit. An independent model
  tester of the gateway found that the example Collector then lost such a request, and that one tenant's slow uploads gave an idle tenant 429 in 8 of 8 requests.
- **Also tried:** the same reservations, with the only large decode always granted, at the full 256 MiB. In one run each, the peak rose by 721 MiB, and by 682 MiB
  with no reservations. One decode alone exceeds that budget, so a fix needs a smaller representation of a batch.
- **Tried without reservations:** growth of the peak RSS in MiB, in one run each, on four CPUs at a budget of 256 MiB. One request alone takes 365, and the script allows 512.

  | variant | 4 requests | 32 requests | why not |
  |---|---|---|---|
  | Unchanged | 641 (768 in another run) | 760 | The slots bound it already: 25 of the 32 got 429 |
  | One slot for all large decodes | 560 | 619 | Still above, and every body over 2 MiB would wait behind such a request |
  | A collection before and after each oversized decode | 675 | 707 | No gain |
  | `GOMEMLIMIT=512MiB` | 783 | 900 | No gain |

- **Tests:** `TestOneOversizedBatchIsDecodedAtATime`, `TestLargeDecodeIsAcceptedWhileAnotherTenantHoldsItsMemoryShare`.
  `TestKnownBugDecodingExceedsRequestMemory` shows the open part.
