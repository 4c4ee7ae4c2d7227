# The panels of a first load scanned apart after a failure

- **Found by:** A review of why the largest first loads did not end.
- **Symptom:** After a checkpoint, the first step was scanned twice. After an outage of a worker or of the store, a step was scanned once for each panel.
- **Cause:** The first panel to resume formed a group and started at once. Every failure of a shared scan was taken for one of a single plan.
- **Fix:** A new group waits for the panels that are listing their files, and a shared scan is repeated together after an outage.
- **Cost:** A resumed fill can wait up to 0.5 s for other updates of its table.
- **Test:** `TestPanelsThatResumeFromACheckpointShareTheirFirstStep`, `TestPanelsDoNotScanAloneAfterAnOutage`.
