# A metastore member that was evicted while it caught up never rejoined

- **Found by** a run of the package's tests on an overloaded machine.
- **Symptom:** the member logged `failed to publish local member` until the test ended.
- **Cause:** it looked for its own removal only once it served, and an empty etcd has no connection on which to learn of it.
- **Fix:** a voter looks for its removal from the moment etcd starts.
- **Test:** `TestMemberDetectsItsRemovalBeforeItHasCaughtUp`.
