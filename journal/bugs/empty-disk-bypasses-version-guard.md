# New nodes with empty disks rewrite the files of a live `cda77a7` cluster

- **Found by:** An independent model tester of the upgrade.
- **Symptom:** A catalog and a compactor with new names and empty disks started beside old nodes, although the upgrade requires a stop of all nodes. Once the old catalog stopped, they replaced files with those of format version 2, and the old nodes answered queries with 500 `corrupt_file`. Such a gateway also creates tenants and keys.
- **Cause:** `CheckSavedClusterVersion` passes without a saved view, and neither the controller's campaign nor compaction waits for the node's registration.
- **Fix:** Open; none was tried. A node without a saved view could wait for its first load and check that view's version, which changes the start of every new node. Completing the upgrade should make the files readable, but was not run.
- **Test:** `test/knownbugs/metastore/empty-disk-bypasses-version-guard.py`.
