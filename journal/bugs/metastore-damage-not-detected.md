# Metastore damage that is still not detected in time

Both were found by a model's review of the docs, and are **open**.

- **A bit flips in a serving member's database.** It is served until the hashes of the next history compaction are compared. A checksum in each value would refuse it at once, but needs a new value format, and would not cover keys or revisions. It has not been tried.
- **A member of an external etcd returns with an empty or old disk while another is down.** The gate must run before a member votes, and Zorvane does not start those members. Only the rollback halt applies, after the loss.

The expected failures `test/knownbugs/metastore/flipped-bit-is-served.py` and `test/knownbugs/metastore/external-etcd-loses-writes.py` show them.
