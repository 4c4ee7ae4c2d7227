# An alert rule had no result while long queries held its tenant's slots

- **Found by:** A run of the main job at a quarter of the size, and a review of the queues that its query passes.
- **Symptom:** One rule stayed in `no_data` for 280 s. That this was its cause is an inference.
- **Cause:** The queries of rules waited in order of arrival for one of the `query_concurrency` slots, and were refused when the queue was full.
- **Fix:** They go first, and have one more slot.
- **Cost:** A tenant can run one query more than `query_concurrency`.
- **Test:** `TestAlertsDoNotWaitForOtherQueriesOfTheirTenant`.
