# Claim resolution

## Problem

Whether a copy is stored, dropped or deferred was decided in three layers, each around its own I/O: the client claimed again after a loss, a wrapper checked that the winner exists, and the writer
inspected pointers. The wrapper reported an outage by a winner in partition 2^32 - 1, which the writer had to recognize. The epochs that fence a stale writer travelled in a context value, so a call with the wrong context
was silently unfenced. None of it could be tested without a metastore and a deduplicator, and the writers' tests replaced the first layer by a map.

## Options

| design | verdict |
|---|---|
| One function with an interface for its I/O | Least code. But the order of the reads, which is what makes it correct, stays implicit, and a test cannot see which reads a case costs |
| One pure function of all facts | It would read facts that most cycles do not need. A cycle without a duplicate reads nothing after its claims |
| **A state machine that names the next fact** | Chosen. `resolution` has every rule and no I/O or clock. `Resolver` has the I/O and no rule |

A table of 18 cases now checks each verdict together with the reads that it takes. A property test lets partitions lose records and reuse offsets between claims. Both run in 0.04 s.

Two things changed. The claimed ranges are read once instead of twice when a copy loses to a pointer: an earlier read can only defer more. And the claims that several losses void are repeated in one round, not in one for each loss.
Neither was timed, since both are rare. The rule that a hedge of the same payload is dropped at once stays in the writer, which knows the two claims of a pointer.

## Hedged calls

Of the five hedged calls, the calls to a shard's deduplicators and the catalogs' lookups were the same loop, and are now `retry.CallHedged`. The others differ in what triggers the next attempt or in what they return:

| caller | difference |
|---|---|
| A catalog's listing for a query | Ranks stale and incomplete answers, and runs its first attempt in the caller's goroutine |
| An append to the queue | Makes several passes, avoids a slow leader, and starts no goroutine unless it hedges |
| A call to a query worker | Hedges after a failed probe, never after a delay |
| The object store | Needs several successes, measures progress, and waits for its attempts, which use the caller's buffers |
