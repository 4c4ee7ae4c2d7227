package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	flippedTenantKey = "zorvane/config/tenants/acme"
	flippedQuota     = 7654321
)

// recordOffsets locates a byte in the stored form of a tenant's record, which is its database key and then its value.
var recordOffsets = map[string]func(record []byte) int{
	"value": func(record []byte) int { return bytes.Index(record, fmt.Append(nil, flippedQuota)) },
	"key":   func(record []byte) int { return bytes.Index(record, []byte(flippedTenantKey)) },
	"create revision": func(record []byte) int {
		return bytes.Index(record, []byte(flippedTenantKey)) + len(flippedTenantKey) + 1
	},
	"database key": func([]byte) int { return 2 },
}

func (c *testCluster) getServer(index int) *etcdserver.EtcdServer {
	return c.members[index].member.running.Load().etcd.Server
}

// putTenantAndFlipBit creates a tenant, and flips a bit of its record in the database of the running member 0. It returns the revision.
func (c *testCluster) putTenantAndFlipBit(findOffset func(record []byte) int) int64 {
	var created tenant.Tenant
	c.waitUntil("the tenant exists", func() bool {
		var err error
		created, err = c.client.PutTenant(c.t.Context(), "acme", tenant.Limits{IngestEventsPerSecond: flippedQuota})
		return err == nil
	})
	server, revision := c.getServer(0), int64(created.Incarnation)
	for range 2 { // Reads use a copy of the write buffer until the next write.
		c.write(1)
		lastRevision, err := c.client.ReadRevision(c.t.Context())
		require.NoError(c.t, err)
		c.waitUntil("member-0 has the write", func() bool { return server.KV().Rev() >= lastRevision })
		server.Backend().ForceCommit()
	}
	transaction := server.Backend().BatchTx()
	transaction.LockOutsideApply() // No page moves meanwhile.
	defer transaction.Unlock()
	keys, values := transaction.UnsafeRange(schema.Key, encodeRevision(revision), encodeRevision(revision+1), 1)
	record := append(bytes.Clone(keys[0]), values[0]...)
	require.Contains(c.t, string(record), flippedTenantKey)

	file, err := os.OpenFile(datadir.ToBackendFileName(c.getDirectory(0)), os.O_RDWR, 0)
	require.NoError(c.t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Contains(contents, record))
	for start := 0; bytes.Contains(contents[start:], record); start += len(record) {
		start += bytes.Index(contents[start:], record)
		offset := start + findOffset(record)
		_, err := file.WriteAt([]byte{contents[offset] ^ 1}, int64(offset))
		require.NoError(c.t, err)
	}
	return revision
}

// waitUntilRebuilt waits until member 0 has discarded its disk, and serves the tenant again.
func (c *testCluster) waitUntilRebuilt() {
	c.waitUntil("member-0 has discarded its disk", func() bool {
		_, err := os.Stat(c.getDirectory(0) + ".discarded")
		return err == nil
	})
	client := c.connect(c.members[0])
	c.waitUntil("member-0 serves the tenant", func() bool {
		stored, err := client.GetTenant(c.t.Context(), "acme")
		return err == nil && stored.Limits.IngestEventsPerSecond == flippedQuota
	})
}

// startClusterWithoutComparisons leaves only the checksums to find corruption.
func startClusterWithoutComparisons(t *testing.T) *testCluster {
	c := newTestCluster(t, 3)
	for _, m := range c.members {
		m.config.HistoryRetention = time.Hour
	}
	c.create(func(config *Config) { config.Bootstrap = true })
	return c
}

func TestFlippedBitIsNotServed(t *testing.T) {
	t.Parallel()
	for name, findOffset := range recordOffsets {
		t.Run(name+"/read", func(t *testing.T) {
			c := startClusterWithoutComparisons(t)
			revision := c.putTenantAndFlipBit(findOffset)
			if view, err := c.connect(c.members[0]).LoadView(t.Context()); err != nil {
				require.ErrorIs(t, err, metaapi.ErrUnavailable)
			} else {
				stored, exists := view.GetTenant("acme")
				require.True(t, exists)
				require.EqualValues(t, flippedQuota, stored.Limits.IngestEventsPerSecond)
				require.EqualValues(t, revision, stored.Incarnation)
			}
			c.waitUntilRebuilt()
		})
		t.Run(name+"/change log", func(t *testing.T) {
			c := startClusterWithoutComparisons(t)
			revision := c.putTenantAndFlipBit(findOffset)
			expected, _, err := c.connect(c.members[1]).Recovery.ReadChanges(t.Context(), revision-1, revision, 1<<20)
			require.NoError(t, err)
			actual, _, err := c.connect(c.members[0]).Recovery.ReadChanges(t.Context(), revision-1, revision, 1<<20)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			c.waitUntilRebuilt()
		})
	}
}

func TestBackupOfACorruptMemberFails(t *testing.T) {
	c := startClusterWithoutComparisons(t)
	client := c.connect(c.members[0])
	require.NoError(t, client.Recovery.WriteSnapshot(t.Context(), io.Discard))
	c.putTenantAndFlipBit(recordOffsets["value"])
	var snapshot bytes.Buffer
	if err := client.Recovery.WriteSnapshot(t.Context(), &snapshot); err == nil { // The member may be rebuilt already.
		require.NotContains(t, snapshot.String(), fmt.Sprint(flippedQuota-1_000_000))
	}
	c.waitUntilRebuilt()
}

// A member that skipped the transaction would give every later write another revision than the others do.
func TestComparisonWithAFlippedBitStopsAMemberThatNoClientAsked(t *testing.T) {
	c := startClusterWithoutComparisons(t)
	revision := c.putTenantAndFlipBit(recordOffsets["create revision"])
	comparison := &pb.Compare{Key: []byte(flippedTenantKey), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}}
	c.waitUntil("the transaction is applied", func() bool {
		response, err := c.getServer(1).Txn(t.Context(), &pb.TxnRequest{Compare: []*pb.Compare{comparison}, Success: []*pb.RequestOp{put}})
		return err == nil && response.Succeeded
	})
	c.waitUntilRebuilt()
}

func TestSnapshotThatAServingMemberReceivesGetsChecksums(t *testing.T) {
	c := startClusterWithoutComparisons(t)
	running, client := c.members[0].member.running.Load(), c.connect(c.members[0])
	reconnect := c.disconnectAndCompactLog()
	reconnect()
	c.waitUntil("member-0 serves the snapshot", func() bool {
		_, err := client.ReadRevision(t.Context())
		return err == nil && running.etcd.Server.Backend() != running.initialDatabase
	})
	require.Same(t, running, c.members[0].member.running.Load())

	c.putTenantAndFlipBit(recordOffsets["value"])
	if stored, err := client.GetTenant(t.Context(), "acme"); err == nil {
		require.EqualValues(t, flippedQuota, stored.Limits.IngestEventsPerSecond)
	}
	c.waitUntilRebuilt()
}

func TestConcurrentReadsAndCompactionsFindNoCorruption(t *testing.T) {
	_, running := startSoleMember(t)
	store, random := running.etcd.Server.KV(), rand.New(rand.NewPCG(1, 2))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var group errgroup.Group
	for _, read := range []func(){
		func() { _, _ = store.Range(ctx, []byte("a"), []byte("z"), mvcc.RangeOptions{}) },
		func() { _, _ = hashKeys(ctx, store, running.database.load, store.Rev()) },
		func() { _ = running.checkAllRecords(ctx) },
		func() {
			stream := store.NewWatchStream()
			defer stream.Close()
			_, _ = stream.Watch(ctx, 0, []byte("a"), []byte("z"), store.FirstRev()+1)
			select {
			case <-stream.Chan():
			case <-ctx.Done():
			}
		},
	} {
		group.Go(func() error {
			for ctx.Err() == nil {
				read()
			}
			return nil
		})
	}
	for index := range 3000 {
		write := store.Write(traceutil.TODO())
		for _, number := range random.Perm(50)[:3] {
			if key := fmt.Appendf(nil, "key-%d", number); random.IntN(4) == 0 {
				write.DeleteRange(key, nil)
			} else {
				write.Put(key, fmt.Append(nil, index), 0)
			}
		}
		if write.End(); index%100 == 99 {
			_, err := store.Compact(traceutil.TODO(), store.Rev()-20)
			require.NoError(t, err)
		}
	}
	cancel()
	require.NoError(t, group.Wait())
	require.NoError(t, running.checkAllRecords(t.Context()))
	require.NoError(t, running.checkServing())
}
