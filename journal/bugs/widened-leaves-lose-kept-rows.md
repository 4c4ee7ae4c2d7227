# Refreshes lost the events of the slice that their start cut

- **Found by** an independent test of cached against uncached answers, before any release had the defect. The driver's checks in a large run showed the same signature.
- **Symptom:** a panel with large slices, or a zoom, counted 162,000 of 163,350 events at each refresh with an unaligned start.
- **Cause:** the widening of narrow leaves passed all later leaves through the function that also builds rollups, which removed their [kept rows](../kept-rows.md).
- **Fix:** only rollups drop rows. A cut leaf without rows now discards the window, so such a defect costs a scan.
- **Cost:** none.
- **Test:** `TestWideningOfOtherLeavesLeavesTheKeptRows`.
