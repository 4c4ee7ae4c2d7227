# A deposed leader's heartbeat crashed an empty or old metastore member

- **Found by** CI, and reproduced with real processes by an independent model reviewer.
- **Symptom:** `tocommit(68) is out of range [lastIndex(0)]`.
- **Cause:** an empty member started at term 0, and one that passed the gate by comparison kept its old term. Both accepted a queued heartbeat with a commit index that their logs lacked.
- **Fix:** an empty member gets a log with the barrier's term. After a comparison, the term is one above that of the newest log.
- **Left, by reading:** a running member reports the term that it has applied. With five voters, a leader that was deposed before it committed anything has a higher one. The member would panic once and pass the gate again.
- **Tests:** `TestMemberIgnoresHeartbeatOfDeposedLeader` and `TestMemberIgnoresHeartbeatOfDeposedLeaderAfterComparison`. Both panic if the term is not written.
