# With disabled backups, dead object stores stopped trims

- **Found by** an independent model tester of restores.
- **Symptom:** ingest ended in 503 `queue_full` after two of four stores were killed.
- **Cause:** each flush required a quorum of marker listings.
- **Fix:** such a flush waits at most 2 s for the bucket, needs no quorum, and halts on a fencing marker from any location.
- **Cost:** with `--backup-interval 0`, a replaced controller that gets no marker within 2 s can still trim.
- **Test:** `TestStoppedLogNeedsNoQuorumButObeysAMarker`.
