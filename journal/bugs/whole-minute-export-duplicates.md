# A short export with whole-minute times is stored again as it grows

**Was open.** `test/knownbugs/ingest/whole-minute-export-duplicates.py` shows it.

- **Found by:** An independent model tester of `zorvane ingest`. `cda77a7` has it too.
- **Symptom:** 24 runs on an hourly export that was replaced by a longer copy each time stored 300 rows for 24 events.
- **Cause:** `hasSeconds` does not count a time on a whole minute as a timestamp, so a new file of under 32 equal events counts as new input.
- **Not tried:** Counting such times. Distinct files can share coarse times, so that risks a loss in place of a duplicate.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
