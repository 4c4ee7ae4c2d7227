# Short pauses moved all tenants of a query worker

- **Found by:** A run of the main job at a quarter of the size.
- **Symptom:** Without any fault, the workers read 8-15 checkpoints and listed the bucket 170-370 times a second, and held copies of each other's slices.
- **Cause:** Three slow probes in 10 s marked a worker as degraded, and one in each further 10 s kept it so. The fallback coordinator accepted every refresh, and listed all stores before it read a checkpoint.
- **Fix:** A worker is degraded by the share of its slow probes, and a fallback first probes it too. Reads of checkpoints fell from 396-832 to 0-4 in [50 s with pauses](../busy-tenants.md#moves-of-coordinators).
- **Cost:** A link that slows fewer than about 9% of the probes moves no tenant.
- **Test:** `TestShortPausesDoNotDegradeAWorker`, `TestRefreshReturnsToACoordinatorWhosePauseEnds`, `TestRefreshLeavesAFrozenCoordinatorWithoutAListing`, `TestCopiesAreDroppedAtTheNextCheckpointOfTheirCoordinator`.
