# A delivered result stayed charged while its connection was in a transaction

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** Idle psycopg connections that had read large results made the tenant's later queries get 429 `reply_memory_exhausted`.
- **Cause:** A result was released only with its portal, which stays open until the transaction ends.
- **Fix:** The result is released after its last row. The portal can still be described, and returns no more rows. A portal whose rows fail to be sent is closed.
- **Cost:** None. A suspended portal holds its result until it is read to its end or closed.
- **Test:** `TestResultInTransactionIsReleasedOnceDeliveredOrFailed`.
