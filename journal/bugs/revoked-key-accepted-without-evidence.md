# A gateway accepted a key of whose revocation it had no evidence

Both cases were found by a model's review of the docs. [revocation.md](../revocation.md#a-revocation-is-a-record-not-an-absence) has the designs.

**A gateway and the queue nodes are cut off.** That side receives the same messages, none, whether the metastore has lost its quorum or has stored a
revocation. In the first case it must keep accepting the key, so it does in the second. Writers now withhold what it acknowledges after the revocation.
Test: `TestEventsOfACutOffSideAreWithheldFromTheRevocationOn`.

**A new gateway starts beside a rolled-back metastore.** The only evidence is in the bucket or on other nodes. The gateway now accepts no key until a queue
node or a catalog has read the store. Tests: `TestKeyStaysRevokedThroughARollbackAndARestore`, `TestQueueNodeHaltsAStoreThatRevivesAKey`.
