package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/platform/node"
)

// flipBit flips one bit in each occurrence of text in the files that match pattern.
func flipBit(t *testing.T, pattern, text string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	flipped := []byte(text)
	flipped[len(flipped)-1] ^= 1
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Contains(data, []byte(text)))
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), flipped), 0o600))
	}
}

// diskFaults maps a name to a function that prepares a fault on a running member and returns its injection.
var diskFaults = map[string]func(c *testCluster, index int) (inject func()){
	"intact":      func(*testCluster, int) func() { return func() {} },
	"empty":       func(c *testCluster, index int) func() { return func() { c.emptyDisk(index) } },
	"rolled back": (*testCluster).saveDisk,
	"bit flipped in the log": func(c *testCluster, index int) func() {
		return func() {
			flipBit(c.t, filepath.Join(c.getDirectory(index), "member/wal/*.wal"), `"query_concurrency":32`)
		}
	},
	"bit flipped in a value": func(c *testCluster, index int) func() {
		return func() { flipBit(c.t, filepath.Join(c.getDirectory(index), "member/snap/db"), `"query_concurrency":32`) }
	},
	"truncated database": func(c *testCluster, index int) func() {
		return func() {
			require.NoError(c.t, os.Truncate(filepath.Join(c.getDirectory(index), "member/snap/db"), 9000))
		}
	},
}

func TestMemberRejoinsRunningCluster(t *testing.T) {
	for name, prepare := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t)
			inject := prepare(c, 1)
			c.write(5)
			c.requireAllWrites()
			c.stop(1)
			inject()
			c.start(1)
			c.write(2)
			c.requireAllWrites()

			c.stop(0) // The repaired member is needed for a quorum.
			c.write(1)
			c.requireAllWrites()
		})
	}
}

// Members 0 and 1 acknowledge writes that member 2 lacks. Without the rejoin check, 1 and 2 would elect a leader and lose them.
func TestMemberWaitsForTheOnlyOtherCurrentMember(t *testing.T) {
	for name, prepare := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t)
			inject := prepare(c, 1)
			c.stop(2)
			c.write(5)
			c.stop(0, 1)
			inject()
			c.start(1, 2)
			c.requireWaiting(1, "[member-0] are unreachable")
			c.requireWaiting(2, "[member-0] are unreachable")
			c.start(0)
			c.requireAllWrites()
		})
	}
}

func TestRunningMemberWithoutQuorumTakesPartInComparison(t *testing.T) {
	c := startTestCluster(t)
	c.stop(2)
	c.write(5)
	c.stop(1)
	c.emptyDisk(1)
	c.start(1, 2)
	c.requireAllWrites()
}

func TestTwoLostDisksNeedAnOperator(t *testing.T) {
	c := startTestCluster(t)
	c.requireAllWrites() // Otherwise the two members that lose their disks can be the only ones that have a write.
	c.stop(0, 1, 2)
	c.emptyDisk(0)
	c.emptyDisk(2)
	c.members[0].config.Bootstrap, c.members[2].config.Bootstrap = true, true
	c.start(0, 1, 2)
	for index := range c.members {
		c.requireWaiting(index, "have lost their data")
	}
	c.stop(0, 1, 2)
	c.members[0].config.Bootstrap, c.members[2].config.Bootstrap = false, false

	survivor := filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.Rename(filepath.Join(c.getDirectory(1), "member/snap/db"), survivor))
	c.emptyDisk(1)
	c.create(func(config *Config) { config.Restore = survivor })
	c.requireAllWrites()
}

func TestBootstrapNeedsTheFlagOnEveryMember(t *testing.T) {
	c := newTestCluster(t, 3)
	c.members[0].config.Bootstrap, c.members[1].config.Bootstrap = true, true
	c.start(0, 1, 2)
	for index := range c.members {
		c.requireWaiting(index, "member-2 was started without --bootstrap")
	}
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	c := newTestCluster(t, 1)
	c.create(func(config *Config) { config.Bootstrap = true })
	c.write(3)
	c.addMember()
	c.start(1)
	c.requireWaiting(1, "start it with --join")
	c.stop(1)
	c.members[1].config.Join = true
	c.start(1)
	c.requireAllWrites()
	members, err := c.client.ListMembers(t.Context())
	require.NoError(t, err)
	require.Len(t, members, 2)
	require.False(t, members[1].IsLearner)

	c.waitUntil("the member is removed", func() bool { return c.connect(c.members[0]).RemoveMember(t.Context(), "member-1") == nil })
	removed := c.members[1]
	c.waitUntil("the removed member stops", func() bool { return removed.member.running.Load() == nil })
	_ = removed.stop()
	removed.member, removed.stop = nil, nil
	c.write(1)
	c.stop(0)
	c.start(0)
	c.requireAllWrites()
}

// A heartbeat can wait in a deposed leader's send queue, with a commit index that the disk no longer has. Raft panics if it accepts one.
func TestMemberIgnoresHeartbeatOfDeposedLeader(t *testing.T) {
	for _, fault := range []string{"empty", "rolled back"} {
		t.Run(fault, func(t *testing.T) {
			c := startTestCluster(t)
			inject := diskFaults[fault](c, 1)
			c.write(5)
			c.requireAllWrites()
			sender, receiver := c.members[0].member.running.Load().etcd.Server, c.members[1].member.running.Load().etcd.Server
			from, to := new(uint64(sender.MemberID())), new(uint64(receiver.MemberID()))
			heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: from, To: to, Term: new(sender.Term()), Commit: new(sender.CommittedIndex())}
			config := c.members[1].member.config
			config.Bootstrap = false
			c.stop(1)
			inject()

			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			n, err := node.Start(Role, c.members[1].flags)
			require.NoError(t, err)
			defer n.Close()
			m, err := newMember(n, config)
			require.NoError(t, err)
			plan, err := m.passRejoinCheck(ctx)
			require.NoError(t, err)
			c.stop(0, 2) // Otherwise a message of the current term could arrive first.
			running, err := m.startEtcd(plan)
			require.NoError(t, err)
			defer running.stop()
			server := running.etcd.Server
			require.Equal(t, receiver.MemberID(), server.MemberID(), "the ID does not come from a peer, which could lag")
			require.NoError(t, server.Process(ctx, heartbeat))
			require.NoError(t, server.Process(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: from, To: to, Term: new(uint64(1000))}))
			c.waitUntil("the heartbeat of a newer term is accepted", func() bool { return server.Leader() == sender.MemberID() })
		})
	}
}

// A machine that is destroyed closes no connection, so the others go on writing to the streams that it had opened.
func TestEmptyMemberReplacesTheStreamsOfItsPredecessor(t *testing.T) {
	c := startTestCluster(t)
	c.write(5)
	server := c.members[1].member.running.Load().etcd.Server
	c.stop(1)
	c.emptyDisk(1)
	roundTripper, err := rafthttp.NewRoundTripper(c.members[0].member.tlsFiles, waitTimeout)
	require.NoError(t, err)
	for _, peer := range []*member{c.members[0].member, c.members[2].member} {
		for _, streamName := range []string{"message", "msgapp"} {
			url := peer.peerURL + path.Join(rafthttp.RaftStreamPrefix, streamName, server.MemberID().String())
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			require.NoError(t, err)
			request.Header.Set("X-Server-Version", version.Version)
			request.Header.Set("X-Etcd-Cluster-ID", server.Cluster().ID().String())
			request.Header.Set("X-Raft-To", peer.running.Load().etcd.Server.MemberID().String())
			response, err := roundTripper.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
	}
	c.start(1)
	c.requireAllWrites()
}

// The others also go on reading from the streams that they had opened to the destroyed machine, so they open none to its replacement.
func TestEmptyMemberRejoinsWhileItsPeersReadFromItsPredecessor(t *testing.T) {
	c := startTestCluster(t)
	tlsConfig, err := c.members[0].member.tlsFiles.ServerConfig()
	require.NoError(t, err)
	tlsConfig.NextProtos = nil
	c.stop(1)
	c.emptyDisk(1)
	listener, err := tls.Listen("tcp", c.members[1].config.PeerListen, tlsConfig)
	require.NoError(t, err)
	var streamCount atomic.Int64
	predecessor := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("X-Server-Version", version.Version)
		_ = http.NewResponseController(w).Flush()
		streamCount.Add(1)
		<-r.Context().Done()
	})}
	predecessor.SetKeepAlivesEnabled(false)
	defer predecessor.Close()
	go func() { _ = predecessor.Serve(listener) }()
	c.waitUntil("both peers have opened both streams", func() bool { return streamCount.Load() == 4 })
	require.NoError(t, listener.Close())
	c.start(1)
	c.requireAllWrites()
}
