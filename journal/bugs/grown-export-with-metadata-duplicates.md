# A grown export with a new `metadata` was stored again

It was a known issue, caused by [copying `metadata` into each event](envelope-drops-members.md). An export that grew from 100 to 120 items repeated the 100.

- **Cause.** Digests and samples covered the copied members, so the file looked new.
- **What failed.** Identifying an export by its records alone, in the samples and a second digest. That [lost a rotated log](rotated-envelope-log-refused-or-skipped.md), and was undone.
- **No fix possible.** Equal records with other members are also a new snapshot, or the report of another host, even in a file of one envelope. Those must be stored, and only the meaning of the member differs. A duplicate is better than a loss.
- **Expected failure.** `test/knownbugs/ingest/grown-export-with-metadata-duplicates.py` shows it.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
