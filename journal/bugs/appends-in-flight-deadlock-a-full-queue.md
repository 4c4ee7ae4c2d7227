# Appends in flight deadlocked a full queue

- **Found by:** An independent model tester of the queue.
- **Symptom:** After a short disk stall near the limit, every request got 503 `queue_full` for good.
- **Cause:** Uncommitted payloads that fit on neither follower blocked the trims behind them.
- **Fix:** Such a leader asks a follower to campaign after 2 s, which discards the uncommitted entries. After a restart of a majority, the copy of the newest log may exceed the budget.
- **Cost:** The discarded appends fail and are retried. If a majority restarts within those 2 s and both followers' disks are physically full, an operator must free space.
- **Test:** `TestAppendsInFlightThatFitNoFollowerDoNotBlockTrims`.
