# A second move of a claims shard expired its claims early

**Found by** an independent model tester of the write path. The fix of [the extended window](drain-extends-the-deduplication-window.md) caused it.

**Symptom.** Queue nodes were drained one after another under ingest. 66-307 of about 6,300 retries were stored twice, 24 s into a window of 30 s.

**Cause.** A tick during a copy read the end of the half-filled target, so the target's tick ends were no longer ascending. The next move
reached that low end a second time, and mapped it to a much later position. An old tick with the same end then trimmed younger claims.

**Fix.** A move raises each tick's end of the target to at least that of the older ticks. The copy also maps no end that it has already passed.

**Cost.** None.

**Test.** `TestNoClaimExpiresEarlyWithTicksDuringRepeatedMoves`.
