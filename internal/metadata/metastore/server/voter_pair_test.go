package server

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// startEvictingCluster returns members that evict a dead one quickly.
func startEvictingCluster(t *testing.T, memberCount, clusterVersion int) *testCluster {
	c := newTestCluster(t, memberCount)
	c.evictionDelay = time.Second
	c.create(func(config *Config) { config.Bootstrap = true })
	c.setClusterVersion(clusterVersion)
	c.write(3)
	return c
}

func (c *testCluster) waitUntilPairIsConfirmed(indexes ...int) {
	c.t.Helper()
	c.waitUntil("the pair is confirmed", func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool {
			r, err := c.members[index].member.getReport()
			return err != nil || r.PairConfirmation == entryID{}
		})
	})
}

func TestSurvivorsRestartBesideEvictedMember(t *testing.T) {
	for name, prepare := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startEvictingCluster(t, 3, release.ClusterVersion3)
			inject := prepare(c, 1)
			c.stop(0)
			c.waitUntilPairIsConfirmed(1, 2)
			c.write(5)
			c.stop(1)
			inject()
			c.start(1)
			c.write(1)
			c.requireAllWrites()
			c.stop(1, 2)
			c.emptyDisk(2)
			c.start(1, 2)
			c.write(1)
			c.requireAllWrites()

			c.start(0)
			c.waitForVoterCount(3)
			c.requireAllWrites()
			require.NoFileExists(t, c.members[2].member.disk.getPairPath())
			c.stop(2)
			c.write(1)
		})
	}
}

// The survivors' disks are the same as if members 0 and 1 had acknowledged a write that the disk of member 1 has lost.
func TestRestartBeforeTheEvictionWaits(t *testing.T) {
	c := startEvictingCluster(t, 3, release.ClusterVersion3)
	c.stop(0, 1)
	c.start(1)
	time.Sleep(8 * c.evictionDelay)
	c.requireWaiting(1, "[member-0] are unreachable")
	c.start(0)
	c.requireAllWrites()
}

// The evicted member can still run, and has a majority of its membership with any disk that does not know of the eviction.
func TestEmptySurvivorRejectsTheEvictedMemberFromItsStart(t *testing.T) {
	c := startEvictingCluster(t, 3, release.ClusterVersion3)
	evictedID := uint64(c.members[0].member.running.Load().etcd.Server.MemberID())
	c.stop(0)
	c.waitUntilPairIsConfirmed(1, 2)
	m, n := c.members[1].member, c.members[1]
	c.stop(1)
	c.emptyDisk(1)
	restarted := newStoppedMember(t, n.flags, m.config)
	plan, err := restarted.passRejoinCheck(t.Context())
	require.NoError(t, err)
	c.stop(2) // Otherwise its entries could arrive first.
	running, err := restarted.startEtcd(plan)
	require.NoError(t, err)
	defer running.stop()
	server := running.etcd.Server
	vote := &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: &evictedID, To: new(uint64(server.MemberID())), Term: new(uint64(1000))}
	require.ErrorContains(t, server.Process(t.Context(), vote), "removed member")
}

func TestTwoEmptySurvivorsNeedAnOperator(t *testing.T) {
	c := startEvictingCluster(t, 3, release.ClusterVersion3)
	c.stop(0)
	c.waitUntilPairIsConfirmed(1, 2)
	c.write(1)
	c.stop(1, 2)
	c.emptyDisk(1)
	c.emptyDisk(2)
	c.start(0, 1, 2)
	for index := range c.members {
		c.requireWaiting(index, "have lost their data")
	}
}

func TestThreeVotersRemainBeforeClusterVersion3(t *testing.T) {
	c := startEvictingCluster(t, 3, release.MinClusterVersion)
	c.stop(0)
	time.Sleep(10 * c.evictionDelay)
	members, err := c.client.ListMembers(t.Context())
	require.NoError(t, err)
	require.Len(t, members, 3)
}

// etcd refuses a new member while one of three voters is dead.
func TestEvictedMemberReplacesADeadVoter(t *testing.T) {
	c := startEvictingCluster(t, 4, release.ClusterVersion3)
	c.stop(0)
	c.waitForVoterCount(3)
	c.stop(1)
	c.start(0)
	c.requireAllWrites()
	c.stop(2) // The evicted member may still run, so this copies the leader's database.
	c.emptyDisk(2)
	c.write(1)
	c.start(2)
	c.requireAllWrites()
}

func TestCorruptPairFileIsNoConfirmation(t *testing.T) {
	m := &member{disk: disk{directory: t.TempDir()}}
	expected := entryID{Term: 7, Index: 0x6162636465}
	require.NoError(t, m.storePairLocked(expected))
	require.Equal(t, expected, m.disk.readPairConfirmation())
	flipBit(t, m.disk.getPairPath(), "edcba")
	require.Zero(t, m.disk.readPairConfirmation())
}

// newStoppedMember returns a member that answers its peers, and runs no loop.
func newStoppedMember(t *testing.T, flags node.Flags, config Config) *member {
	n, err := node.Start(Role, flags)
	require.NoError(t, err)
	t.Cleanup(func() { n.Close() })
	config.Bootstrap = false
	m, err := newMember(n, config)
	require.NoError(t, err)
	return m
}

func (c *testCluster) setClusterVersion(version int) {
	c.waitUntil("the cluster version is set", func() bool {
		request := &pb.PutRequest{Key: []byte(schema.ClusterVersionKey), Value: []byte(schema.EncodeClusterVersion(version))}
		_, err := c.members[0].member.running.Load().etcd.Server.Put(c.t.Context(), request)
		return err == nil
	})
}
