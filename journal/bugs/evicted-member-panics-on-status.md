# An evicted metastore member crashed when it resumed

- **Found by** an independent model tester who checked a record of requests against the promises.
- **Symptom:** two of five members were paused for 36 s, and were evicted. Within 0.2 s of resuming, both exited with `panic: failed to find local ID in cluster members`. Nothing was lost, but they stayed down without a supervisor.
- **Cause:** a member that resumes can apply its own removal from the messages in its sockets. etcd then serves for another second, and its `Status` panics without the local member.
  Clients call `Status` on every member after each change of the term or failure, so a restart of another member makes this likely.
- **A second cause** showed in the first run with that fixed. A member that learns of its removal from a peer stops etcd at once. That closes the database while the gRPC server still runs, and `Status` dereferenced a nil transaction.
- **Fix:** each unary call holds the lock that keeps the database open. A member that is stopping, or is not in its own membership, refuses calls as unavailable, and goes on to the rejoin check. The wait for a learner's promotion used the same function of etcd, and no longer does.
- **What remains:** a removal that is applied between the check of the membership and etcd's own read, which are microseconds apart.
- **Tests:** `TestMemberRefusesCallsOnceItHasAppliedItsRemoval`, `TestMemberRefusesCallsOnceEtcdHasStopped`.
