# Queries over many equal events did not end

- **Found by:** A [review of the guards](../library-review.md#guards) of `cda77a7`.
- **Symptom:** `SELECT * LIMIT 1` over 100,000 events of equal time that share a value of 4 MiB ended at its timeout. `SELECT repeat('x', 12000)` with `LIMIT 100000` over 16 million equal events had not ended after a minute.
- **Cause:** Ordering events of equal time hashed all of their values.
- **Fix:** No change aimed at it. Equal times now keep [the order in which they were sent](../send-order.md), which probably removed the hashing.
- **Rerun:** Once on `992c3ca`, on four shared cores, the first took 0.2 s. The second, whose result would exceed 1 GiB, got `query_memory_limit` after 16 s. With 100 characters it answered after 28 s.
- **Test:** `TestQueryOneOfManyLargeEventsOfEqualTime`.
