# New nodes ran beside those of `cda77a7`

- **Found by** an independent model tester of the restore fixes.
- **Symptom:** an upgraded gateway and queue nodes acknowledged events beside live old nodes. The old binary then could not start those queue nodes.
- **Cause:** `cda77a7` stores no cluster version, and [the checks](rolling-upgrade-loses-bulk-events.md) accepted a view without one.
- **Fix:** a view with partitions and no version has version 1.
- **Cost:** the first start after the upgrade needs the metastore. After a kill of all nodes, the upgraded cluster was healthy after 9 s.
- **Test:** `TestFirstClusterVersionEndsOnlyOnceNoneOfItsNodesRuns`.
