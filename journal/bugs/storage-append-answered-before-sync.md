# Raft's `MsgStorageAppend` is answered before the sync

- **Found by:** A review of how the project uses its libraries.
- **Symptom:** None. It departs from the contract of the library.
- **Cause:** `MsgStorageAppendResp` only moves entries from Raft's unstable log to the storage, which here includes unsynced entries.
- **Fix:** None is needed. Only `MsgAppResp` and `MsgVoteResp` count toward a majority, and both wait for the sync, also a leader's own. An entry can be applied before the local sync, but only after two other members have synced it, and applied state is rebuilt at each start.
- **Test:** `TestAppendIsAcknowledgedOnlyAfterTwoSyncs`, which fails if the leader's own acknowledgement or a follower's is not held, and `TestVoteCountsOnlyAfterItsSync`.
