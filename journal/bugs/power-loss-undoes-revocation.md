# A power loss undid a confirmed revocation

- **Found by** an independent model tester that audited the promises under machine faults.
- **Symptom:** every node lost power 1 s after a revocation's reply, on ext4. Gateways and queue nodes returned before the metastore had a quorum, and accepted the key.
- **Cause:** the cached view was renamed without a sync of its directory. A save could also wait for 1 s after the previous one.
- **Fix:** each save syncs the directory, and the deletion of a tenant or key ends the pause between saves. Saves stay in the background, so a slow or full disk does not delay the refusal.
- **Cost:** one more sync for each save, and a save for each revocation.
- **Elsewhere:** the file `storage-id` had the same mistake, and is synced now, without a test of its own. `event-keys` is unsynced by design.
  Not changed, and with no failure shown: the directory of the checkpoints of `zorvane ingest`, and the marker files of a metastore member.
- **Second fix:** a node confirmed a revocation before its save ended, so the key worked again after a restart with full disks. It now confirms after the save
  (`TestGatewayThatCannotSaveARevocationIsUnconfirmed`).
- **Tests:** `TestSavedViewSurvivesPowerLoss`, `TestRevocationIsAppliedDuringSlowSaveAndSavedWithoutPause`. The tester's case, which drops the unsynced writes of ext4, now passes.
