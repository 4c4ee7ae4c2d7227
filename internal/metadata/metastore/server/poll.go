package server

import (
	"context"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// readState answers a poll of a [metastore.PollingClient]. It returns the zero value unless the member serves.
func (m *member) readState() metastore.MemberState {
	running := m.running.Load()
	if running == nil || !running.storeMutex.TryRLock() {
		return metastore.MemberState{}
	}
	defer running.storeMutex.RUnlock()
	if running.checkServing() != nil {
		return metastore.MemberState{}
	}
	server := running.etcd.Server
	// etcd notifies watchers before it raises the revision, so only the committed index covers all that clients have seen.
	committedIndex := server.CommittedIndex()
	appliedIndex := server.AppliedIndex()
	applied := running.lastState.Load()
	if applied == nil || applied.AppliedIndex != appliedIndex {
		result, err := server.KV().Range(context.Background(), []byte(metastore.SnapshotKey), nil, mvcc.RangeOptions{})
		if err != nil || running.checkServing() != nil {
			return metastore.MemberState{}
		}
		applied = &metastore.MemberState{AppliedIndex: appliedIndex, MemberID: uint64(server.MemberID())}
		if len(result.KVs) > 0 {
			applied.Snapshot = uint64(result.KVs[0].ModRevision)
		}
		for _, peer := range server.Cluster().Members() {
			applied.MemberCount, applied.MemberIDSum = applied.MemberCount+1, applied.MemberIDSum+uint64(peer.ID)
		}
		running.lastState.Store(applied)
	}
	state := *applied
	state.CommittedIndex, state.LeaderID, state.Term = committedIndex, server.Lead(), server.Term()
	return state
}
