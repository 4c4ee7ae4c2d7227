# Metastore damage that was not detected in time

Both were found by a model's review of the docs.

- **A bit flipped in a serving member's database,** and was served until the hashes of the next history compaction were compared. Each record now has a [checksum](../metastore-checksums.md).
- **A member of an external etcd returned with an empty or old disk while another was down.** The gate must run before a member votes, and Zorvane did not start those members. Their support was [removed](unsuitable-external-etcd-accepted.md).
