# A refresh filled a range whose files it had not listed

- **Found by** an independent test of cached against uncached answers, before any release had the defect.
- **Symptom:** a range without an end that moved by a quarter of its length returned 19 of 76 events, and stayed wrong. A slow catalog made it certain.
- **Cause:** the range whose [rows a step keeps](../kept-rows.md) depends on the clock, and was computed before the listing and again after it. The step removed the leaves of the second range.
- **Fix:** a step computes it once, and fails in favour of a scan if a gap is outside the listed ranges.
- **Cost:** none.
- **Test:** `TestRowsAreKeptOnlyInRangesThatWereListed`. `TestRandomStartsEqualUncachedAnswers` failed 7 of 200 seeds before the three fixes, and none of 500 after.
