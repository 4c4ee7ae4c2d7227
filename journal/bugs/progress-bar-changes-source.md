# A log that started with a progress bar was taken for a changed file

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a run that saw the first line before its LF, the next run refused the file, or stored it again.
- **Cause:** CR is a line end until an LF appears, and the digest is that of the converted text.
- **Fix:** A prefix without an LF also matches with its CRs converted. Hashing the unconverted text would have invalidated existing checkpoints.
- **Cost:** The first line is hashed twice.
- **Test:** `TestFirstLineWithCarriageReturnsMayGetItsLineFeedLater`.
