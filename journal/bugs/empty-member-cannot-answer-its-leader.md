# An empty metastore member needed about 100 s to rejoin

- **Found by** the duration of `TestDamagedMemberWaitsForTheOnlyIntactOne/metastore`. A member that replaced a destroyed machine also waited 114 s.
- **Symptom:** the member passed the gate at once, and then logged `failed to publish local member to cluster through raft` every 7 s.
- **Cause:** an empty etcd has no membership, and learns a peer's URL only from that peer's requests. The leader made none. It sent on the stream that
  `receiveFromPeers` had opened, and it still read from its own stream to the previous process, whose end it had not seen. etcd's read timeout of 5 s has no effect on that
  stream: it is set in `Transport.Dial`, which `DialContext` overrides. So the member dropped every answer until TCP ended the old connection.
- **Fix:** the member gives etcd the URLs of its peers, by passing the request that each would send to its own Raft handler. The gate is unchanged.
- **Cost:** none. The fault test took 86 s, against 280 s before, in one run each.
- **Test:** `TestEmptyMemberRejoinsWhileItsPeersReadFromItsPredecessor`.
