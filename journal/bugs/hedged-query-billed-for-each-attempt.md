# A repeated query was billed for each attempt

- **Found by:** the test of exact usage, on busy cores.
- **Symptom:** One query was billed three times.
- **Cause:** Each coordinator billed the attempt that it ran. None knows whether the gateway has used its response.
- **Fix:** The gateway marks an attempt as a repeat unless each earlier one that could be billed has been refused by its worker. A repeat is not billed.
  Billing the answering attempt in the gateway would be exact. But only a worker knows the cost of a query that fails or is cancelled, and it cannot tell a client's cancellation from a gateway's.
- **Cost:** A query whose first attempt is cancelled early is billed too little, or not at all. `zorvane_query_repeats_total` counts the repeats.
- **Test:** `TestQueryOfSeveralAttemptsIsBilledOnce`. `TestUsageIsExactThroughFailoversAndARestore` and `TestTenantIsBilledSuspendedAndDeleted` have several workers again.
  They require exact sums unless that counter shows a repeat, and never more queries than were sent.
