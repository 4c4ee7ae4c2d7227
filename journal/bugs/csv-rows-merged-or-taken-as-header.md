# Rows of a table were merged, or became the header

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** A stray quote joined three tab-separated rows. A single column with semicolons, or a header such as `note,2026,2027`, made
  the first row the field names.
- **Cause:** Quotes always continued a cell, and any line before the first row of text was taken for a title.
- **Fix:** With tabs, two lines that each have the full width are two rows. A line of full width, or a single name above semicolons, is a
  title only if the header below it has a common field name or a column with data. Otherwise it is the header, or the error names the line
  and the ambiguity.
- **Cost:** A table with a title of one name, semicolons, only text and no common field name is refused.
- **Test:** `TestEachRowOfATableIsOneEvent`, `TestAmbiguousHeaderIsRefused`.
