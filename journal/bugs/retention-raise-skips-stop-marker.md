# A restore undid a raised retention and reported no loss

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with a full bucket, a catalog restarted with `--backup-interval 0`. A raise got 200, a restore reverted it, and the events expired.
- **Cause:** since 18ed42e, gateways took `IsStopped` for disabled backups. It is stored before the stop marker, without which a restore takes the log for complete.
- **Fix:** the controller sets `ConfirmedStopRevision` once the stop is detectable. Until then, gateways wait for a flush. The field keeps the name of the marker constant.
- **Cost:** one optional field. Revocations and changes of retention get 503 until the marker is stored or the log is deleted.
- **Test:** `TestClientWaitsForTheStopMarker`.
