# Some files with timestamps still lose their checkpoint during a rewrite

**Was open.** `test/knownbugs/ingest/half-rewritten-timed-file-duplicates.py` shows it.

- **Found by:** An independent model tester of the [fix for rewritten files](rewritten-export-resets-checkpoint.md).
- **Symptom:** A run saw 25 of 200 lines, and 220 events ended as 420 rows. The events had 60 kB each, or times on whole minutes.
- **Cause:** The checkpoint has the hashes of events only for chunks that start in the first 1 MiB, and [whole minutes are no timestamps](whole-minute-export-duplicates.md).
- **No fix was tried.**

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
