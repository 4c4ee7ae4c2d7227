# A tenant's small queries waited behind its own fills and scans

- **Found by:** A run of the main job at a quarter of the size.
- **Symptom:** The largest tenants' freshness probes took 50-120 s, and an ID search timed out beside a scan of its tenant.
- **Cause:** A fill held the tenant's slots for files, row groups and steps while it waited for its share. The order within a tenant counted all rows of the listed files. Under a low read limit, every query waited for the debt of the scans.
- **Fix:** Fills have their own slots, steps queue by size, the order counts the rows that pruning is likely to leave, and small queries have a second bucket ([the queues](../busy-tenants.md#the-queues-of-a-small-query)).
- **Cost:** A tenant that fills and scans at once can have twice as many files in progress on a worker.
- **Test:** `TestSmallQueryDoesNotWaitForTheFillOfItsTenant`, `TestSmallStepDoesNotWaitForLargeOnesOfItsTenant`, `TestQueriesThatPruneLargeFilesAreDueBeforeASmallerScan`, `TestSmallQueriesDoNotWaitForTheReadDebtOfAScan`.
