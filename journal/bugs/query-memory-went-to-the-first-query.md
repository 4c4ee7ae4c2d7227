# Query memory went to whichever query asked first

- **Found by:** An independent test of the limits, and one of the operator's tools.
- **Symptom:** Beside one tenant's 8 large joins, 5 of 30 queries of a tenant that needed 273 of 4,096 MiB got 429. Alone, the 8 joins finished none in 70 s, and got 57 refusals.
- **Cause:** A full pool refused the next reservation, whatever its tenant's share or its query's age. The retry of a refused join took the freed memory before another join ended.
- **Fix:** [Preemption](../query-memory-preemption.md), by weight between tenants and by age within one. The coordinator repeats a query that found no memory.
- **Cost:** A preempted query's work is lost. The part of the pool that only small tenants can use is an eighth, not a quarter. A refusal comes after up to three retries.
- **Test:** `TestTenantBelowItsSharePreemptsYoungestQueryOfLargestTenant`, `TestQueryMemoryIsSharedByWeight`, `TestConcurrentLargeQueriesAllFinish`,
  `TestQueryOnFullWorkerIsServedUnlessOlderOnesOfItsTenantHoldTheMemory`, `TestPreemptedQueryReleasesItsMemoryWhileItWaitsAndStartsAgain`.
