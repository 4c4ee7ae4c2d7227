package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

// disconnectAndCompactLog makes members 1 and 2 drop their messages to and from member 0, and commits enough entries that it needs a snapshot.
func (c *testCluster) disconnectAndCompactLog() (reconnect func()) {
	id := c.getServer(0).MemberID()
	for _, index := range []int{1, 2} {
		c.getServer(index).CutPeer(id)
	}
	var group errgroup.Group
	group.SetLimit(256)
	for range snapshotEntryCount + catchUpEntryCount {
		group.Go(func() error {
			c.waitUntil("a write succeeds", func() bool {
				_, err := c.getServer(1).Put(c.t.Context(), &pb.PutRequest{Key: []byte("other")})
				return err == nil
			})
			return nil
		})
	}
	require.NoError(c.t, group.Wait())
	return func() {
		for _, index := range []int{1, 2} {
			c.getServer(index).MendPeer(id)
		}
	}
}

// No entry follows the snapshot, because the cluster is idle.
func TestEmptyMemberServesAfterASnapshotThatContainsItsFirstWrite(t *testing.T) {
	c := startClusterWithoutComparisons(t)
	c.write(3)
	reconnect := c.disconnectAndCompactLog()
	c.stop(0)
	c.emptyDisk(0)
	c.start(0)
	c.waitUntil("member-0 has started etcd", func() bool { return c.members[0].member.running.Load() != nil })

	// A heartbeat tells member 0 the leader. An empty member sends its proposals as HTTP requests, which CutPeer does not drop.
	empty, peer := c.getServer(0), c.getServer(1)
	lastIndex := max(peer.CommittedIndex(), c.getServer(2).CommittedIndex())
	c.waitUntil("the others have applied the first write of member-0", func() bool {
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(peer.Lead()), To: new(uint64(empty.MemberID())), Term: new(peer.Term())}
		return empty.Process(t.Context(), heartbeat) == nil && min(peer.AppliedIndex(), c.getServer(2).AppliedIndex()) > lastIndex
	})
	require.Zero(t, empty.CommittedIndex())
	reconnect()
	c.requireAllWrites()
}
