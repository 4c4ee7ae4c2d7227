# A rerun of `zorvane ingest` skipped lines that were never sent

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a run that got 403, a rerun with the right key exited with 0, and stored 59,847 of 69,812 lines. It took about 1 in 300 refused runs.
- **Cause:** After a failure, `flushChunk` discarded its chunk. The open log entry was then flushed as one more chunk, whose prefix covered the discarded one.
  Two `select` statements chose at random between the ended context and a ready channel, so that prefix could reach the checkpoint.
- **Fix:** `flushChunk` tests the context before it offers a chunk. A chunk is discarded only after the context has ended, so none follows it. Discarded events are counted in the command's notice.
- **Cost:** None.
- **Test:** `TestNoChunkFollowsADiscardedOne`.
