package server

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

func TestRemovedMemberDoesNotJoinAgainWithItsDisk(t *testing.T) {
	c := startTestCluster(t)
	c.waitUntil("member-2 is registered", func() bool {
		view, err := c.client.LoadView(t.Context())
		return err == nil && len(view.ListNodes(Role)) == 3
	})
	c.stop(2)
	var err error
	c.waitUntil("member-2 is not live", func() bool {
		err = c.client.RemoveNode(t.Context(), "member-2")
		return err == nil || apierror.HasCode(err, "node_is_member")
	})
	require.ErrorContains(t, err, "remove-member member-2")

	c.removeMember("member-2")
	c.members[2].config.Join = true
	c.start(2)
	c.requireWaiting(2, "member-2 is not a member")
	require.NoError(t, c.client.RemoveNode(t.Context(), "member-2"))

	c.stop(2)
	c.emptyDisk(2)
	c.start(2)
	c.requireAllWrites()
	c.waitForVoterCount(3)
}

func TestMemberDetectsItsRemovalBeforeItHasCaughtUp(t *testing.T) {
	c := startTestCluster(t)
	m := c.newStoppedMember(2)
	require.NoError(t, m.disk.discard())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	plan, err := m.passRejoinCheck(ctx)
	require.NoError(t, err)
	c.removeMember("member-2")
	require.ErrorIs(t, m.runEtcd(ctx, plan), errRemoved)
}

// etcd serves for a second after it has applied its own removal, and its Status then panics.
func TestMemberRefusesCallsOnceItHasAppliedItsRemoval(t *testing.T) {
	c := startTestCluster(t)
	var leader *member
	c.waitUntil("a member leads", func() bool {
		return slices.ContainsFunc(c.members, func(candidate *testMember) bool {
			leader = candidate.member
			server := leader.running.Load().etcd.Server
			return server.Leader() == server.MemberID()
		})
	})
	maintenance := connectMaintenanceClient(t, leader)
	server := leader.running.Load().etcd.Server
	c.waitUntil("the leader has applied its removal", func() bool {
		_, _ = server.RemoveMember(t.Context(), uint64(server.MemberID()))
		return !server.IsMemberExist(server.MemberID())
	})
	_, err := maintenance.Status(t.Context(), &pb.StatusRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

// etcd stops by itself when a peer reports its removal. That closes its database, and not its gRPC server.
func TestMemberRefusesCallsOnceEtcdHasStopped(t *testing.T) {
	m, running := startSoleMember(t)
	maintenance := connectMaintenanceClient(t, m)
	running.etcd.Server.HardStop()
	_, err := maintenance.Status(t.Context(), &pb.StatusRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

// connectMaintenanceClient returns a client to which m has answered a call.
func connectMaintenanceClient(t *testing.T, m *member) pb.MaintenanceClient {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.clientURL}, TLS: m.clientTLS, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	maintenance := pb.NewMaintenanceClient(client.ActiveConnection())
	_, err = maintenance.Status(t.Context(), &pb.StatusRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	return maintenance
}

func (c *testCluster) removeMember(name string) {
	c.waitUntil(name+" is removed", func() bool {
		err := c.client.RemoveMember(c.t.Context(), name)
		return err == nil || apierror.HasCode(err, "member_not_found")
	})
}
