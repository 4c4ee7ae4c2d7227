package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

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

func (c *testCluster) removeMember(name string) {
	c.waitUntil(name+" is removed", func() bool {
		err := c.client.RemoveMember(c.t.Context(), name)
		return err == nil || apierror.HasCode(err, "member_not_found")
	})
}
