# With disabled backups, dead object stores stopped trims

- **Found by** an independent model tester of restores.
- **Symptom:** ingest ended in 503 `queue_full` after two of four stores were killed.
- **Cause:** each flush required a quorum of marker listings.
- **Fix:** such a flush needs no quorum, and halts on a fencing marker from any location.
- **Cost:** the first version needed no answer at all, which [was a bug](replaced-controller-trims-without-bucket.md).
- **Test:** `TestStoppedLogNeedsNoQuorumButObeysAMarker`.
