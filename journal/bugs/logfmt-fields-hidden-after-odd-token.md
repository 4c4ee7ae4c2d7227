# One irregular token hid the later pairs of a logfmt line

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `status:500` and the trace view missed pairs after a quoted message, a value with `=`, or a `\xff` escape.
- **Cause:** The go-logfmt decoder stops at its first syntax error, and cannot resume.
- **Fix:** A scanner splits the line at white space outside quotes, and skips what is no pair.
- **Test:** `TestLogfmtPairsFollowIrregularText`.
