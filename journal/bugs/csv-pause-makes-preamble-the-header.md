# A pause after the preamble of a CSV pipe made it the header

- **Found by:** An independent test of inputs, after a pause had begun to end the sample of a table. No release had the bug.
- **Symptom:** If psql printed `SET` twice and its table 2.5 s later, all rows had the time of receipt, and names such as `SET` and `column_3`.
- **Cause:** At a pause, any two lines of equal width counted as a table.
- **Fix:** A pause ends the sample only if the header has a common field name, a name above a number or date, or three column names, or if rows without a header have timestamps. No blank line may be last.
- **Cost:** A table of one or two text columns with unknown names waits for 30 lines, its end or an interruption.
  Two title lines such as `Account,Main` and `Period,2026` still pass for a table, and the decimal separator is still chosen from the rows before the pause.
- **Test:** `TestPauseAfterAPreambleDoesNotMakeItTheHeader`, `TestPauseEndsTheSampleOfAnEvidentTable`.
