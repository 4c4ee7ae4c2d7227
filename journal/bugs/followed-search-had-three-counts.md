# A followed search had three counts

- **Found by** an independent test of the web UI.
- **Symptom:** the header said 334, and the export had 572 rows. A delayed event on the screen was missing from the export and the link, or made their range invalid.
- **Cause:** the chart's range moved with the clock, the export's kept its start, and the list takes events of any time.
- **Fix:** all three use the range from the original start to the newest event on the screen, and add the delayed events. The link names their times in its search. Hiding them would hide a sender with a wrong clock, and widening the range would let one event start a scan of years.
- **Cost:** the chart's range grows while following. An event that arrives late inside the counted range is counted at the chart's next refresh, after about 5 s. A link also finds other matches with exactly the time of a delayed event.
- **Test:** `TestBrowser/healthy/followed_count`.
