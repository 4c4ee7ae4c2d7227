# A burst of equal queries that fitted in the queue got 429

- **Found by** an independent model tester of derived state, through `TestQueriesWaitThenAreThrottled`, which failed 124 of 300 runs on busy cores.
- **Symptom:** with `query_concurrency` 2, the slots and their queue admitted 26 equal queries, and one then got `query_superseded`.
- **Cause:** a query that waits for another's scan releases its slot, so all admitted queries can wait at once. Their bound was the length of the queue alone.
- **Fix:** the bound is the length of the queue plus `query_concurrency`. The test then passed 400 of 400 runs.
