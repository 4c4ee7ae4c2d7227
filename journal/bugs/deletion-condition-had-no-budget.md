# One tenant's deletion took a writer's memory and a compactor's cores

- **Found by** an independent test of what tenants administer, and one under stress.
- **Symptom:** a condition that queries refuse took 4 GiB of a writer for 0.8 MB of events. A slow one kept other tenants' erasures and merges waiting for minutes.
- **Cause:** writers and compactors evaluated it without a memory budget, on rows that were already hidden, without yielding, and in jobs that had other tenants' files.
- **Fix:** [a required budget, yields, and jobs of its own](../deletion-budget.md). The searches of ingest rules got a memory budget too.
- **Cost:** a writer decodes a row group twice if a retry equals one of its hidden rows. One tenant's rewrites run in at most four jobs on a compactor, instead of eight. Not measured.
- **Test:** `TestConditionRunsWithinItsMemory`, `TestSlowConditionYieldsItsSlot`, `TestOneTenantLeavesMemoryForTheScansOfOthers`, `TestMergesOfOtherTenantsDoNotWaitForADeletion` and `TestMemoryOfASearchIsBoundedAndDoesNotGrowWithItsTerms`.
