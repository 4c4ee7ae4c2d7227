# One join used a tenant's whole share for compiled statements

- **Found by:** an independent test of queries.
- **Symptom:** Of 8 concurrent joins of 1 million events, each filtered by `IN (subquery)` with 91,000 IDs, one got 429 `query_memory_exhausted` on an idle cluster of two workers. 0.3.0 answered all 8.
  One such join reserved 1,063 MiB on a worker.
- **Cause:** Each task compiled the whole statement, and a merge task compiled it again for each input stage. Since [plans are charged](compiled-plans-outside-memory-budget.md), every copy counted against the tenant's share.
  Also, the coordinator's first compile was outside its retry loop, so a query that arrived while the pool was full got 429 without a retry.
- **Fix:** The running tasks of a query on a worker share one reference-counted plan for equal requests, and take each stage from it. Plans are immutable, and the threads of a scan already shared them.
  `plan.Compile` modifies the selected stage for a sort bound, a warning scan or a grid, so such a request is shared only for that stage. A failed compile is not stored, since the error may be one task's cancellation.
  One compile for each merge task was the other option, and was not built: the charge would still grow with the number of tasks.
  The coordinator repeats a compile that a full pool refused, with the same backoff and the same count of three retries as the query's attempts.
  The first version also repeated refusals by the tenant's share, and failed `TestPlansOfWaitingQueriesAreChargedAndBounded`: excess statements were no longer refused promptly.
- **Cost:** If the pool stays full, the 429 comes at least 350 ms later. In one run on 6 busy cores, one join and then 8 at once were all answered, with 26 CPU seconds on the workers and no task retry.
  The test that found the bug had measured 177 CPU seconds and 175 task retries, and 124 CPU seconds for 0.3.0.
- **Test:** `TestMergeTasksOfOneQueryAreChargedForOnePlan`, `TestSharedPlansMatchTheirRequests`, `TestFirstCompileIsRetriedUntilMemoryIsReleased`.
