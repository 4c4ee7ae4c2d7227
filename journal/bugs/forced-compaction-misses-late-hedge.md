# A forced compaction could return before an acknowledged request was committed

**Found by** a review of the protocol.

**Symptom.** None was seen. `POST /admin/v1/compact` could return while an acknowledged request was still invisible.

**Cause.** It waited for the ends that the partitions had at the call. The acknowledged copy can lose its claim to a hedge that is appended after them.

**Fix.** It also waits for the records that had been read by the time of those commits, and once more for the winners of event IDs.

**Cost.** Up to two more flush intervals under load.

**Tests.** `TestWatermarkWaitsForTheWinnersOfBothClaims`, `TestCompleteWatermarkHasEveryAcknowledgedEvent`.
