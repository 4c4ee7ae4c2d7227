# Results that waited for their transfer were outside a worker's memory limit

- **Found by** reading the code, for the [design of query overload control](../query-overload.md).
- **Symptom:** in a test, a worker with a budget of 32 MiB held more than that in unsent results. It was not reproduced on separate processes.
- **Cause:** a task released its memory when it returned, and a coordinator reads only two large results at a time.
- **Fix:** a result counts toward the worker's and the tenant's memory until its call ends. It is outside `query_memory_bytes`,
  so that no query that fitted that limit now gets a 400.
- **Cost:** a full worker answers 429 `query_memory_exhausted` sooner. A remote task starts one more goroutine.
- **Test:** `TestUnsentResultsCountTowardTheWorkerMemory`.
