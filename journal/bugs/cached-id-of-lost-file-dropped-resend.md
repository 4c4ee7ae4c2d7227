# A resend of a lost file's request was dropped if a writer had cached its ID

- **Found by** a reading of a test that had been changed to keep the writers' caches cold.
- **Symptom:** after every copy of a file was lost, a late resend of its request restored the events in some runs, and was acknowledged and dropped in others.
- **Cause:** a file without an intact copy counts as empty, but a block of request IDs in the writer's cache answered without a read.
- **Fix:** a match in a cached block is read again. A miss needs no read.
- **Cost:** one read of up to 32 KiB for each block with a match, which only real retries have.
- **Test:** `TestRetryOfARequestInALostFileIsStoredAgain`, which now warms the cache first.
