# A store that was emptied during the test at start ended a writer

- **Found by** an independent model tester.
- **Symptom:** the writer exited with a false configuration error.
- **Cause:** the probe was gone when it was read back.
- **Fix:** a permanent failure counts only if a second test, with a new probe, also fails.
- **Test:** `TestCheckPassesIfTheStoreIsEmptiedOnce`.
