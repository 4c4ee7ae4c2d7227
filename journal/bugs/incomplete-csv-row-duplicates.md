# A half-written CSV row of several lines is stored, and blocks its file

An independent model tester of inputs found it. The row's first line is stored, and the completed file is refused as edited.

- **Cause.** The reader takes a quote that is open at the end of the file for a stray one, and returns its line as a complete row.
- **Fix.** That row is left for the next run, with or without a visible writer, unless `--assume-complete` is given. A stray quote must not withhold the rest of a live log,
  so the quote counts as stray if the file's last complete line follows it and has the width of a row, or if an earlier run recorded its line.
- **Cost.** A stray quote in the last row delays that row until the next one, with exit status 1. A finished file needs the flag if it has one there, or an earlier one and a last line that is no row, [unless the rows of a TSV file show that it is stray](finished-file-refused-as-unclosed.md).
- **Open.** If the cell's last complete line looks like a row, the bytes are those of a table with a stray quote. A refusal would withhold all later rows of such a log on every run.
  `test/knownbugs/ingest/incomplete-csv-row-duplicates.py` shows that.
- **Test.** `TestIncompleteMultilineRowOfAnOpenFileIsNotSent`, `TestStrayQuoteDoesNotBlockTheRowsOfAnOpenFile`, `TestCSVRowWithAnOpenQuoteIsNotSentWithoutAWriter`.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
