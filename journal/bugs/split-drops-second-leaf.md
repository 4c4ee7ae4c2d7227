# The split of a cell dropped its second leaf

- **Found by** an independent test of cached against uncached answers, before any release had the defect.
- **Symptom:** a sliding panel with large slices lacked events once its start entered a cell in which two ranges of [kept rows](../kept-rows.md) met.
- **Cause:** such a cell has a leaf from each range. The split replaced the whole cell by the rows of the cut leaf.
- **Fix:** it takes all leaves of the cell.
- **Cost:** none.
- **Test:** `TestSplitOfACellKeepsAllItsLeaves`.
