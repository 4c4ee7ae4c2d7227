# A half-written CSV row of several lines is stored, and blocks its file

An independent model tester of inputs found it. The row's first line is stored, and the completed file is refused as edited.

- **Cause.** The reader takes a quote that is open at the end of the file for a stray one, and returns its line as a complete row.
- **Open.** No fix was built. Withholding every row from that quote on would also withhold the rest of a live log after one stray quote, until rotation removes it.
- **Test.** `test/knownbugs/ingest/incomplete-csv-row-duplicates.py`.
