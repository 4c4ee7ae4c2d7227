package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// stopAfterSnapshot stops all members. Member 2 then needs a snapshot, because the others' logs start after its end.
func (c *testCluster) stopAfterSnapshot() {
	c.stop(2)
	c.write(2)
	c.requireAllWrites()
	c.stop(0, 1)
	for index := range 2 {
		stopped := disk{directory: c.getDirectory(index), logger: zap.NewNop()}
		state, err := stopped.inspectFiles()
		require.NoError(c.t, err)
		log, err := stopped.openLog()
		require.NoError(c.t, err)
		last := log.entries[min(state.appliedIndex, log.hardState.GetCommit())-log.entries[0].GetIndex()]
		require.NoError(c.t, log.file.SaveSnapshot(&walpb.Snapshot{Index: last.Index, Term: last.Term, ConfState: &raftpb.ConfState{}}))
		require.NoError(c.t, log.file.Close())
	}
}

func TestMemberAndItsCopyDoNotOverruleAnother(t *testing.T) {
	c := startTestCluster(t)
	c.stopAfterSnapshot()
	flipBit(t, datadir.ToBackendFileName(c.getDirectory(0)), `"query_concurrency":32`)
	c.start(0, 1, 2)
	for _, m := range c.members {
		c.waitUntil(m.flags.Name+" has caught up", func() bool {
			r, err := m.member.getReport()
			return err == nil && r.IsCaughtUp
		})
	}
	for _, m := range c.members {
		running := m.member.running.Load()
		require.NotNil(t, running, "%s was overruled", m.flags.Name)
		request := &hashRequest{Revision: running.etcd.Server.KV().Rev()}
		require.Equal(t, verdictUnknown, m.member.compareHash(t.Context(), request, waitTimeout), m.flags.Name)
	}
}

func TestOnlyCurrentMemberIsConfirmedByItsCopies(t *testing.T) {
	c := startTestCluster(t)
	c.stopAfterSnapshot()
	c.emptyDisk(0)
	c.start(0, 1, 2)
	c.requireAllWrites()
}
