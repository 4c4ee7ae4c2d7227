# A half-written CSV row of several lines is stored, and blocks its file

An independent model tester of inputs found it. The row's first line is stored, and the completed file is refused as edited.

- **Cause.** The reader takes a quote that is open at the end of the file for a stray one, and returns its line as a complete row.
- **Fix.** While the file is open for writing, that row is left for the next run, as a line without a newline is. A stray quote must not withhold the rest of a live log,
  so the quote counts as stray if the file's last complete line follows it and has the width of a row, or if an earlier run recorded its line.
- **Cost.** A stray quote in the last row delays that row until the next one, with exit status 1.
- **Open.** Without a visible writer, or if a line of the cell looks like a row, the bytes are those of a table with a stray quote, whose rows a refusal would lose.
  `test/knownbugs/ingest/incomplete-csv-row-duplicates.py` shows that.
- **Test.** `TestIncompleteMultilineRowOfAnOpenFileIsNotSent`, `TestStrayQuoteDoesNotBlockTheRowsOfAnOpenFile`.
