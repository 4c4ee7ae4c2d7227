# The loss of a zone stopped the change log, and then ingest

- **Found by** an independent model tester of the core.
- **Symptom:** with two object stores in each of two zones, the controller's zone was killed. Nothing was trimmed or replaced, and ingest ended in `queue_full`.
- **Cause:** a new controller did without one zone's listings only if the stores spanned three. Each flush also waited 3 s for the lost zone, which is the timeout of a step of healing.
- **Fix:** two zones suffice, and after one timeout the log skips the failing stores. A new controller still waits while two stores that share no zone are down, until one returns or is removed from `--object-endpoints`.
- **Partly undone:** the log [no longer skips a zone](upload-in-one-zone.md), since the other's loss then lost its objects. It goes on once the lost endpoints are removed.
- **Test:** `TestLogContinuesInOneOfTwoZonesOnlyAfterTheOtherIsRemoved`.
