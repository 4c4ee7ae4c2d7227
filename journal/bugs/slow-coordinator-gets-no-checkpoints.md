# The tenants of a slow worker got no checkpoints

- **Found by:** A run of the main job at a quarter of the size, in which one host withheld half of its CPU.
- **Symptom:** Those tenants' refreshes ran on fallback coordinators for minutes, and scanned their cut starts each time. A further move would have started from the state before the first.
- **Cause:** A fallback coordinator was assumed to serve for seconds, so it kept no rows and wrote no checkpoint.
- **Fix:** It does both while the first worker is degraded, and each of the two reads the checkpoints of the other.
- **Cost:** Two workers write checkpoints for such a tenant.
- **Test:** `TestFallbackOfASlowCoordinatorKeepsTheCheckpointCurrent`, `TestOwnCheckpointDoesNotHideAnOlderOneOfAnotherWorker`.
