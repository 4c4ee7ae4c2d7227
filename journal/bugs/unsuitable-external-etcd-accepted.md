# An unsuitable external etcd stopped retention or compaction

- **Found by:** A test of `cda77a7` with outside services.
- **Symptom:** With `--listen-client-http-urls` retention never ran, and with the default `--max-txn-ops` compaction always failed. `zorvane status` passed.
- **Cause:** Nothing checked that a member's client port serves its time, or that it takes a large transaction.
- **Fix:** Each node tests the members at start, and exits with the setting to correct.
- **Later:** support for an external etcd was removed. A member that returned with an old disk beside a dead one voted at once, and erased commits. Only code that runs before the member votes can prevent that, and
  an external etcd runs none. Waiting for all members on each commit would make it safe, and stop commits while any is down. It also lacked the size limit and the [checksums](../metastore-checksums.md).
- **Tests:** `TestNodeRefusesAnExternalEtcd`, and `TestMoveFromAnExternalEtcd`, which needs the previous release's binary.
