# A rotated file with its predecessor's first line is refused as edited

**Was open.** `test/knownbugs/ingest/new-file-with-equal-first-line-refused.py` shows it.

- **Found by:** An independent model tester of the [fix for rewritten files](rewrite-cut-in-multiline-event-duplicates.md), of which it is a regression.
- **Symptom:** The file had the same dated first line, and then an unclosed value or one line without a newline. Each run exited with 1, and stored none of its new events.
- **Cause:** The comparison takes any provisional or unterminated event after an equal start for a cut of the recorded one, and ignores `--assume-complete`.
- **No fix was tried.** The earlier fix stays, because this refusal is explicit, while the bug that it fixed stored a whole file twice.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
