# A worker's stalled disk blocked its tenants' refreshes

- **Found by** an independent test of the read path, before any release had the defect.
- **Symptom:** while one worker's data directory was frozen, each refresh that it coordinated ended in `query_timeout`. The worker still answered its probes.
- **Cause:** reads and writes of [kept rows](../kept-rows.md) had no timeout, and ran under the window's lock.
- **Fix:** they fail after 2 s, plus 1 s for each 20 MiB, and at once while one is overdue. The refresh then drops the rows and scans.
- **Cost:** after such a failure, a window keeps shorter ranges or none for 10 minutes.
- **Test:** `TestStalledDiskFailsOperationsUntilItContinues`.
