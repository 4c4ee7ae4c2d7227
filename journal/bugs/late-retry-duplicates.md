# A retry after the deduplication window is stored twice

- **Found by:** A review of the documented limits, and then a script on real processes.
- **Cause:** The claim has expired. The retry then has the same bytes as a request whose first attempt never arrived, and meets the same state.
  So any reply without more state either duplicates the one or loses the other.
- **Fix:** [Stored request IDs](../stored-request-ids.md), which combine the first and the fifth of the designs below: age selects a lookup, never a refusal.
- **Tests:** `TestRetryAfterTheWindowIsStoredOnce`, `TestRetryAfterItsClaimHasExpiredIsStoredOnceIfItShowsItsAge`.
- **What has no fix:** An untimed retry without `Zorvane-First-Attempt` looks exactly like a program that reuses its key and body, as a heartbeat does. Dropping it would lose that program's events.

Each of these was rejected by itself:

| design | why not |
|---|---|
| Refuse a keyed request with old event times | Every backfill has them, and the script's events have no time |
| Refuse a key that holds an old time, such as a UUIDv7 | It proves the age of the first attempt, not that it was stored. After a long outage most were not, and agents drop a batch on a 4xx |
| Keep claims until retention ends | 28 B at 100,000 requests/s is 242 GB a day on each replica, and 23 GB a day of index memory |
| A Bloom filter of expired claims | A false positive drops or refuses a new request |
| Store request IDs in the segments | Exact, but every new request would need a lookup in the tenant's whole history |
| Keep claims while the WAL has space | It moves the limit, and programs that reuse a key for an equal body after the window [lose those requests](drain-extends-the-deduplication-window.md) |
