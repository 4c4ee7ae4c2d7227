# An unsuitable external etcd stopped retention or compaction

- **Found by:** A test of `cda77a7` with outside services.
- **Symptom:** With `--listen-client-http-urls` retention never ran, and with the default `--max-txn-ops` compaction always failed. `zorvane status` passed.
- **Cause:** Nothing checked that a member's client port serves its time, or that it takes a large transaction.
- **Fix:** Each node tests the members at start, and exits with the setting to correct.
- **Test:** `TestNodeExitsIfTheExternalEtcdIsUnsuitable`.
