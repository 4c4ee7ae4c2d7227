# Compiled statements were outside every memory budget

- **Found by:** an independent test of the system at its limits.
- **Symptom:** One tenant had 290 aggregations in flight, each with a list of 95,000 IDs. A query worker's live heap reached 8.8 GiB while it accounted for 6 MiB.
- **Cause:** Nothing charged a plan, which took 28 MB here. Queries that wait for a fill give up their slots but keep their plans, and other workers compiled all members of a shared scan for each task.
- **Fix:** Each plan has an estimated footprint. `Query.Compile` charges it to the tenant and returns the function that releases it, so no caller gets a plan without a charge.
  Fills and divisions hold their plans too. A tenant's plans may take a quarter of the pool, since waiting queries could otherwise leave none for the scans that they wait for.
  The first version refused a statement only after compiling it. The retries of 260 clients then took the CPU time of the admitted queries, and none ended in 45 s. So the size of the text is checked first. In one run each on 4 busy cores, 360 then ended, and the heap was 1.9 GiB.
- **Cost:** Such a tenant gets 429 `query_memory_exhausted` beyond about 30 statements of that size. The estimate is 1.15 to 2.7 times the heap on seven kinds of large statement.
  A statement is charged once it is compiled, so each CPU slot can have one uncharged plan.
- **Test:** `TestPlansOfWaitingQueriesAreChargedAndBounded`, `TestFootprintCoversTheHeapOfLargePlans`.
