# A quota's next owner granted a used burst again

- **Found by** a model's review of tests that were changed after a failure. `TestQuotaSpansGateways` had raised the lease timeout to avoid this.
- **Symptom:** with a burst of 1,000 and one of two gateways paused, 6 of 12 tenants got two requests of 900 events accepted.
- **Cause:** the next owner started with a full bucket, unless the previous one had just refused the tenant.
- **Fix:** each grant states the used part of the burst. A gateway passes that, less the refill since, to any other owner that it asks. In the same run, 0 of 12 tenants exceeded the burst.
- **Cost:** one more field in a lease request and in a grant. Older gateways ignore it.
- **Still open:** use that the asking gateway never saw, and two owners that spend the remainder at once. A gateway cannot tell a paused owner
  from a dead one within the ingest target of 300 ms, and an empty bucket would refuse tenants under their quota. Copying each grant to the successor
  first would add a round trip to every lease, and would have to be skipped whenever the successor is slow. So that test keeps its timeout.
- **Test:** `TestChangeOfOwnerKeepsAPartlyUsedBurst`.
- **Expected failure:** `TestKnownBugPausedOwnerRepeatsBurst` shows the use that the asking gateway never saw.
