# `raise-version` ignored a stopped node of the previous release

- **Found by** an independent test of the operator's tools.
- **Symptom:** the version rose, which cannot be undone, while a gateway of the previous release was stopped with SIGTERM. After SIGKILL the command refused.
- **Cause:** `checkNodesSupport` skipped the records of stopped nodes.
- **Fix:** they count for the hour that they are listed.
- **Cost:** a node that was stopped for good within the last hour must be removed before the raise.
- **Test:** `TestClusterVersionRisesByOneOnceNoListedNodeIsOutdated`, which had expected the raise.
