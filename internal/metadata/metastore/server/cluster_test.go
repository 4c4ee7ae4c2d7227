package server

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/freeport/freeporttest"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 1 << 20 // The tests copy and edit log files.
	// The tests mostly wait for timers, so the default of one per core would leave a small machine idle.
	if err := flag.Set("test.parallel", "8"); err != nil {
		panic(err)
	}
	m.Run()
}

// testCluster runs real members in this process, on loopback ports.
type testCluster struct {
	t       *testing.T
	members []*testMember
	client  *metastore.Client
	// tenantCount is the number of acknowledged writes. Write N creates the tenant "tenant-N".
	tenantCount   int
	evictionDelay time.Duration
}

type testMember struct {
	flags  node.Flags
	config Config
	// member and stop are nil while the member is stopped.
	member *member
	stop   func() error
}

// newTestCluster configures memberCount stopped members.
func newTestCluster(t *testing.T, memberCount int) *testCluster {
	t.Parallel()
	c := &testCluster{t: t}
	for range memberCount {
		c.addMember()
	}
	t.Cleanup(func() {
		var indexes []int
		for index, m := range c.members {
			if m.stop != nil {
				indexes = append(indexes, index)
			}
		}
		c.stop(indexes...)
	})
	return c
}

// startTestCluster bootstraps three members and writes to them.
func startTestCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 3)
	c.create(func(config *Config) { config.Bootstrap = true })
	for _, m := range c.members { // etcd then takes a snapshot, which a member that a test has already stopped would need.
		c.waitUntil("etcd has set its cluster version", func() bool {
			clusterVersion := m.member.running.Load().etcd.Server.ClusterVersion()
			return clusterVersion != nil && clusterVersion.String() != version.MinClusterVersion
		})
	}
	c.write(3)
	return c
}

// startSoleMember starts etcd without the member's loop, which would restart it after a stop.
func startSoleMember(t *testing.T) (*member, *runningMember) {
	planned := newTestCluster(t, 1).members[0]
	planned.config.Bootstrap, planned.config.Members = true, map[string]string{planned.flags.Name: "http://" + planned.flags.Listen}
	n, err := node.Start(Role, planned.flags)
	require.NoError(t, err)
	t.Cleanup(func() { n.Close() })
	m, err := newMember(n, planned.config)
	require.NoError(t, err)
	plan, err := m.passRejoinCheck(t.Context())
	require.NoError(t, err)
	running, err := m.startEtcd(plan)
	require.NoError(t, err)
	t.Cleanup(running.stop)
	<-running.etcd.Server.ReadyNotify()
	m.running.Store(running)
	require.NoError(t, running.addChecksums(t.Context()))
	running.isServing.Store(true)
	return m, running
}

func (c *testCluster) reserveAddress() string {
	return fmt.Sprint("127.0.0.1:", freeporttest.ReservePort(c.t))
}

func (c *testCluster) addMember() {
	c.members = append(c.members, &testMember{
		flags: node.Flags{Name: fmt.Sprint("member-", len(c.members)), Listen: c.reserveAddress(), DataDir: c.t.TempDir(), Secret: nodetest.Secret},
		config: Config{
			ClientListen: c.reserveAddress(), PeerListen: c.reserveAddress(),
			MaxSizeBytes: 64 << 20, HistoryRetention: time.Minute, ElectionTimeout: 500 * time.Millisecond,
		},
	})
	c.client = c.connect(c.members...)
}

func (c *testCluster) connect(members ...*testMember) *metastore.Client {
	var endpoints []string
	for _, m := range members {
		endpoints = append(endpoints, m.config.ClientListen)
	}
	credentials, err := rpc.NewCredentials(nodetest.Secret)
	require.NoError(c.t, err)
	client, err := metastore.NewClient(endpoints, credentials.ClientTLSConfig(), slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// create starts every member with a flag that later starts do not have.
func (c *testCluster) create(setOrigin func(*Config)) {
	for index, m := range c.members {
		config := m.config
		setOrigin(&m.config)
		c.start(index)
		m.config = config
	}
	c.waitUntilServing()
}

func (c *testCluster) start(indexes ...int) {
	for _, index := range indexes {
		m := c.members[index]
		config := m.config
		config.Members = make(map[string]string)
		for _, other := range c.members {
			config.Members[other.flags.Name] = "http://" + other.flags.Listen
		}
		n, err := node.Start(Role, m.flags)
		require.NoError(c.t, err)
		n.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.Name)
		started, err := newMember(n, config)
		require.NoError(c.t, err)
		started.evictionDelay = cmp.Or(c.evictionDelay, started.evictionDelay)
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() { result <- started.run(ctx) }()
		m.member, m.stop = started, func() error {
			cancel()
			defer n.Close()
			return <-result
		}
	}
}

func (c *testCluster) stop(indexes ...int) {
	var group errgroup.Group
	for _, index := range indexes {
		m := c.members[index]
		group.Go(m.stop)
		m.member, m.stop = nil, nil
	}
	require.NoError(c.t, group.Wait())
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, 10*time.Millisecond, description)
}

// waitUntilServing waits for every started member.
func (c *testCluster) waitUntilServing() {
	c.t.Helper()
	for _, m := range c.members {
		c.waitUntil(m.flags.Name+" serves", func() bool {
			if m.member == nil {
				return true
			}
			running := m.member.running.Load()
			return running != nil && running.isServing.Load()
		})
	}
}

// requireWaiting checks that a member is held in the rejoin check for the given reason.
func (c *testCluster) requireWaiting(index int, reason string) {
	c.t.Helper()
	m := c.members[index].member
	c.waitUntil(m.name+" waits because of: "+reason, func() bool {
		actual := m.waitReason.Load()
		return actual != nil && strings.Contains(*actual, reason)
	})
	require.Nil(c.t, m.running.Load())
}

func (c *testCluster) write(count int) {
	c.t.Helper()
	for range count {
		c.waitUntil("a write succeeds", func() bool {
			_, err := c.client.PutTenant(c.t.Context(), fmt.Sprint("tenant-", c.tenantCount), tenant.Limits{})
			return err == nil
		})
		c.tenantCount++
	}
}

// requireAllWrites checks that every started member serves every acknowledged write.
func (c *testCluster) requireAllWrites() {
	c.t.Helper()
	c.waitUntilServing()
	for _, m := range c.members {
		if m.member == nil {
			continue
		}
		var view *clusterview.View
		client := c.connect(m)
		c.waitUntil("a read succeeds", func() bool {
			view, _ = client.LoadView(c.t.Context())
			return view != nil
		})
		require.Equal(c.t, c.tenantCount, view.GetTenantCount(), m.flags.Name)
		for stored := range view.Tenants() {
			require.Equal(c.t, tenant.DefaultLimits(), stored.Limits, m.flags.Name)
		}
	}
}

func (c *testCluster) getDirectory(index int) string {
	return filepath.Join(c.members[index].flags.DataDir, "etcd")
}

func (c *testCluster) emptyDisk(index int) {
	require.NoError(c.t, os.RemoveAll(c.members[index].flags.DataDir))
}

// saveDisk copies a member's disk during a restart, and returns a function that puts the copy back.
func (c *testCluster) saveDisk(index int) (rollBack func()) {
	c.stop(index)
	saved := filepath.Join(c.t.TempDir(), "saved")
	require.NoError(c.t, os.CopyFS(saved, os.DirFS(c.getDirectory(index))))
	c.start(index)
	c.waitUntilServing()
	return func() {
		require.NoError(c.t, os.RemoveAll(c.getDirectory(index)))
		require.NoError(c.t, os.Rename(saved, c.getDirectory(index)))
	}
}
