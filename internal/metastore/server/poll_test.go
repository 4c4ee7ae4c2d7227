package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/node/nodetest"
	"github.com/zorvane/zorvane/internal/rpc"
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
	planned := newTestCluster(t, 1).members[0]
	planned.config.Bootstrap, planned.config.Members = true, map[string]string{planned.flags.Name: "http://" + planned.flags.Listen}
	n, err := node.Start(Role, planned.flags)
	require.NoError(t, err)
	defer n.Close()
	m, err := newMember(n, planned.config)
	require.NoError(t, err)
	plan, err := m.passGate(t.Context())
	require.NoError(t, err)
	running, err := m.startEtcd(plan)
	require.NoError(t, err)
	defer running.stop()
	<-running.etcd.Server.ReadyNotify()
	m.running.Store(running)
	running.isServing.Store(true)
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
