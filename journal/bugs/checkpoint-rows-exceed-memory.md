# Checkpoints of kept rows exceeded a worker's memory

- **Found by** an independent test of the read path, before any release had the defect.
- **Symptom:** a worker that the runbook sizes at 992 MiB reached 1,706 MiB when the checkpoints of 16 tenants were due at once.
- **Cause:** each write read up to 48 MiB of [kept rows](../kept-rows.md) from the disk and copied them twice. Reads were bounded only by their compressed size.
- **Fix:** writes hold at most 64 MiB before compression at once, and so does decoding. The peak was then 782 MiB.
- **Cost:** large checkpoints wait for each other. Not measured.
- **Test:** `TestConcurrentCheckpointsHoldABoundedSizeOfKeptRows`, for the writes.
