# The rollback check trusted an emptied object store

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom:** none was seen. With two endpoints, the check could miss the whole change log.
- **Cause:** it used the first listing that arrived.
- **Fix:** it waits 300 ms for the other endpoints. It can still miss the log if the only intact one is slower.
- **Test:** `TestQuorumListingIncludesASlowerLocationButNotAnUnresponsiveOne`.
