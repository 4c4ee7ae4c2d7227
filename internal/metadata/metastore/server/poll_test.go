package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

func TestPollSeesEveryAcknowledgedWriteAndNeedsEveryMember(t *testing.T) {
	c := startTestCluster(t)
	credentials, err := rpc.NewCredentials(nodetest.Secret)
	require.NoError(t, err)
	// A read through Raft goes to an empty store and returns 0, so any other result is that of a poll.
	polling := metastore.NewPollingClient(metastoretest.Start(t), c.client.WatchView("").GetView, rpc.NewClient(credentials).DialStream)
	requirePolledWrites := func() {
		for range 20 {
			var revision int64
			c.waitUntil("a write succeeds", func() bool {
				revision, err = c.putSnapshotKey()
				return err == nil
			})
			var snapshot int64
			for deadline := time.Now().Add(waitTimeout); snapshot == 0 && time.Now().Before(deadline); {
				snapshot, _ = polling.ReadSnapshot(t.Context())
			}
			require.GreaterOrEqual(t, snapshot, revision)
		}
	}
	requirePolledWrites()

	c.stop(0)
	snapshot, _ := polling.ReadSnapshot(t.Context())
	require.Zero(t, snapshot)
	c.emptyDisk(0)
	c.start(0)
	c.waitUntilServing()
	requirePolledWrites()
}

// A read of the closed database would panic with etcd's locks held, and the member would never exit.
func TestPollIsRefusedOnceEtcdHasStoppedByItself(t *testing.T) {
	m, running := startSoleMember(t)
	require.NotZero(t, m.readState())

	running.etcd.Server.HardStop()
	require.Zero(t, m.readState())
}

// putSnapshotKey advances the snapshot through the last member, and returns it.
func (c *testCluster) putSnapshotKey() (int64, error) {
	server := c.members[len(c.members)-1].member.running.Load().etcd.Server
	response, err := server.Put(c.t.Context(), &pb.PutRequest{Key: []byte(metastore.SnapshotKey)})
	return response.GetHeader().GetRevision(), err
}
