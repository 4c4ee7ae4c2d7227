# Tail failed on a burst of large events

- **Found by:** an independent model tester of the clients.
- **Symptom:** `zorvane tail` exited with `query_memory_limit` on 1,000 events of 200 KB.
- **Cause:** A page had `limit` events whatever their size.
- **Fix:** The gateway shortens a page that exceeds a size limit, as it does for an export.
- **Cost and limits:** Each call first tries the full `limit`.
- **Test:** `TestTailShortensPagesToFitTheMemoryLimit`.
