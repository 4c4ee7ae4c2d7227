# Another gateway's committed keys throttled a tenant on an empty claims WAL

- **Found by:** An independent tester of disk and network faults.
- **Symptom:** A gateway that had been idle, or had missed a peer's report, answered 1 to 5 of 600 requests with `event_id_capacity_exceeded`.
- **Cause:** A refresh counted the peer's new keys at once, and excluded the trimmed ones only after the queue had answered.
- **Fix:** Both happen in one critical section.
- **Cost:** A peer's keys count up to 1 s later.
- **Test:** `TestTrimmedPeerKeysDoNotCountDuringRefresh`.
