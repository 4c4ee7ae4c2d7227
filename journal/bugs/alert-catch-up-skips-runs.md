# A catch-up made only some of the missed runs

- **Found by:** An independent model tester of tenants' features. The false firing was found by an independent model tester who checked recorded histories.
- **Symptom:** After an outage of 12 runs, a rule made every third one and missed an incident. With `for`, it fired a row that had been absent in a skipped run.
- **Cause:** A catch-up always stepped by half of `range`, and `for` compared only the times of two windows.
- **Fix:** The last 120 missed runs are all made. Any skipped or failed window restarts the count of `for`, and fires the health alert.
- **Cost:** A catch-up runs up to `range` / (2 `every`) times as many queries. A rule whose queries take longer than `every` is up to 120 runs late, where it was current with gaps.
- **Test:** `TestSimulatedRule`, `TestLongOutageReportsTheSkippedWindowsAndMakesUpTheLast120`, `TestRuleThatIsSlowerThanItsIntervalStillFires`.
