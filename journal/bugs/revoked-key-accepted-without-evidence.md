# A gateway accepts a key of whose revocation it has no evidence

Both cases were found by a model's review of the docs, and are **open**. Their scripts are in `test/knownbugs/metastore/`.

**A gateway and the queue nodes are cut off** (`isolated-side-accepts-revoked-key.py`). No fix is possible. That side receives the same
messages, none, whether the metastore has lost its quorum or has stored a revocation. In the first case it must keep accepting the key, with no
time limit, so it does in the second. The revocation's reply names the gateway as `unconfirmed`. [revocation.md](../revocation.md) has the rejected designs.

**A new gateway starts beside a rolled-back metastore** (`rollback-revives-revoked-key.py`). The only evidence is in the bucket, for which a gateway
needs no credentials, or on nodes that are down. The gateway could refuse every key until a catalog has compared the store with the bucket. A
gateway that is replaced during an outage of the catalogs or the object store would then accept no events, although ingest must survive both. That was not
built. The exposure ends when a node with a newer saved view starts, or a catalog that reaches the bucket.
