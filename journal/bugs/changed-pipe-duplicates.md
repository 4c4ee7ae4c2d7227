# A pipe that differs from an interrupted one stores their equal events again

- **Found by:** A model's review of the [fix of a test of pipes](pipe-test-depends-on-flush-timer.md).
- **Symptom:** A pipe of 12,100 lines with timestamps was interrupted. Its rerun had one more line after the first 12,000, and left 14,201 rows for 12,101 lines, with a notice and status 0.
  Pipes that differed after 500, 9,000 and 19,800 equal lines repeated 500, 9,000 and 9,800 of them. No new line was lost.
- **Cause:** A checkpoint identifies whole requests, by chained digests. `forkPipeCheckpoint` keeps the requests before the one that differs, and a difference in the first 10,000 events and 1 MiB
  makes the whole pipe new. Everything from there on gets new idempotency keys, including equal events after the difference.
- **Open:** No fix was tried. The checkpoint has 16-bit hashes of only some events, so skipping by them could lose an event. A fix needs a full hash of every event.
- **Test:** `test/knownbugs/ingest/changed-pipe-duplicates.py`, which is expected to fail.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
