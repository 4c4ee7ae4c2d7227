# A power loss undid a confirmed revocation

- **Found by** an independent model tester that audited the promises under machine faults.
- **Symptom:** every node lost power 1 s after a revocation's reply, on ext4. Gateways and queue nodes returned before the metastore had a quorum, and accepted the key.
- **Cause:** the cached view was renamed without a sync of its directory. A save could also wait for 1 s after the previous one.
- **Fix:** each save syncs the directory, and the deletion of a tenant or key ends the pause between saves. Saves stay in the background, so a slow or full disk delays no revocation.
- **Cost:** one more sync for each save, and a save for each revocation.
- **Elsewhere:** the file `storage-id` had the same mistake, and is synced now, without a test of its own. `event-keys` is unsynced by design.
  Not changed, and with no failure shown: the directory of the checkpoints of `zorvane ingest`, and the marker files of a metastore member.
- **Open, not attempted:** a node confirms a revocation once it applies it, before its save ends. The key works again if no reachable node has saved it, as with full disks,
  and they all restart without the metastore. A fix would list such nodes as `unconfirmed`. `test/knownbugs/metastore/unsaved-revocation-is-confirmed.py` shows it.
- **Tests:** `TestSavedViewSurvivesPowerLoss`, `TestRevocationIsAppliedDuringSlowSaveAndSavedWithoutPause`. The tester's case, which drops the unsynced writes of ext4, now passes.
