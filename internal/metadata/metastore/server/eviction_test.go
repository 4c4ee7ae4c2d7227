package server

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
)

func startFiveMembers(t *testing.T) *testCluster {
	c := newTestCluster(t, 5)
	c.evictionDelay = 3 * time.Second
	c.create(func(config *Config) { config.Bootstrap = true })
	c.write(3)
	return c
}

func (c *testCluster) waitForVoterCount(expectedCount int) {
	c.t.Helper()
	c.waitUntil("the number of voters is as expected", func() bool {
		members, _ := c.client.ListMembers(c.t.Context())
		return len(slices.DeleteFunc(members, func(m metastore.Member) bool { return m.IsLearner })) == expectedCount
	})
}

func TestRestartIsHarmlessOnceDeadVotersAreEvicted(t *testing.T) {
	c := startFiveMembers(t)
	c.stop(3, 4)
	c.waitForVoterCount(3)
	c.stop(2)
	c.write(3)
	c.emptyDisk(2)
	c.waitForVoterCount(pairSize)
	c.start(2)
	c.requireAllWrites()
	c.stop(0, 1, 2) // A start without a leader does not wait for the evicted members either.
	c.start(0, 1, 2)
	c.write(1)

	c.emptyDisk(4)
	c.start(3, 4)
	c.waitForVoterCount(5)
	c.requireAllWrites()
	c.stop(0, 1)
	c.write(1)
	c.requireAllWrites()
}

func TestEvictedMemberStaysOutAfterRemoveMember(t *testing.T) {
	c := startFiveMembers(t)
	c.stop(4)
	c.waitForVoterCount(4)
	require.NoError(t, c.client.RemoveMember(t.Context(), "member-4"))
	c.start(4)
	c.requireWaiting(4, "start it with --join")
}

func TestMembershipIsReadFromTheLogIfTheDatabaseLags(t *testing.T) {
	c := startFiveMembers(t)
	c.stop(3, 4)
	c.waitForVoterCount(3)
	c.start(3)
	c.waitForVoterCount(4)
	c.write(1)
	c.requireAllWrites()
	stopped := c.members[0].member.disk
	c.stop(0)
	state, err := stopped.inspectFiles()
	require.NoError(t, err)
	log, err := stopped.openLog()
	require.NoError(t, err)
	require.NoError(t, log.file.Close())
	members, err := applyMembershipChanges(nil, log.entries)
	require.NoError(t, err)
	require.Len(t, mapVoterIDs(members), 4)
	require.Equal(t, describeMembers(state.members), describeMembers(members))
}

func TestVoterThatAnswersWithoutALeaseIsNotEvicted(t *testing.T) {
	c := startFiveMembers(t)
	c.stop(3)
	n, err := node.Start(Role, c.members[3].flags)
	require.NoError(t, err)
	defer n.Close()
	var callCount atomic.Int64
	reportProcedure.Handle(n.Mux, func(context.Context, *struct{}) (*report, error) {
		if callCount.Add(1) == 1 {
			return nil, context.DeadlineExceeded // A busy member can miss a call.
		}
		return &report{Name: n.Name, IsRunning: true}, nil
	})
	c.stop(4)
	c.waitForVoterCount(4)
	time.Sleep(c.evictionDelay)
	c.waitForVoterCount(4)
}
