// Package storagetest runs catalogs, controllers and compactors inside a test, on a real metastore, with an object
// store and a queue in memory. The test plays the writer.
package storagetest

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/freshness"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Cluster is the storage side of a cluster. Its methods fail the test on any error.
type Cluster struct {
	Metastore *metastore.Client
	Objects   *objstore.Store
	Backends  []*objstoretest.Backend
	Queue     *queuetest.Queue
	Catalog   *catalogclient.Client
	// Partition is the only data partition.
	Partition clusterview.Partition
	// Table is used by CreateTenant.
	Table tenant.Table
	// Config is used by StartCatalog. By default only forced compaction runs, and garbage is collected at once.
	Config controller.Config
	// ManifestCacheSize is used by StartCatalog. By default every listing reads its manifests.
	ManifestCacheSize int64
	// SyncChangeLog and FindWinner are used by StartCatalog. By default the log is always synced, and there are no claims.
	SyncChangeLog func(context.Context) error
	FindWinner    WinnerLookup
	// Controller is that of the last StartCatalog.
	Controller *controller.Controller

	t               testing.TB
	metastoreConfig metastore.Config
	rpc             *rpc.Client
	watcher         *metastore.Watcher
	mutex           sync.Mutex // guards position
	position        clusterview.Position
	nodeCount       int
}

// WinnerLookup returns the winner of a claim's request, or the claim's own location if there is none.
type WinnerLookup func(dedupclient.Claim) (dedupclient.Location, error)

// Claim implements [dedupclient.Claimer].
func (findWinner WinnerLookup) Claim(_ context.Context, claims []dedupclient.Claim) (winners []dedupclient.Location, err error) {
	winners = make([]dedupclient.Location, len(claims))
	for index := 0; index < len(claims) && err == nil; index++ {
		winners[index], err = findWinner(claims[index])
	}
	return winners, err
}

// Start returns a cluster with three object store endpoints, and no catalog or compactor yet.
func Start(t testing.TB) *Cluster {
	config := metastoretest.StartServer(t)
	c := &Cluster{
		t: t, metastoreConfig: config, Metastore: metastoretest.Connect(t, config), Queue: queuetest.New(),
		Config: controller.Config{
			Schedule:      planner.Schedule{WriterWindow: time.Hour, MinuteTierWindow: 24 * time.Hour, HourTierWindow: 720 * time.Hour},
			SweepInterval: 20 * time.Millisecond,
		},
	}
	c.SyncChangeLog = func(context.Context) error { return nil }
	c.FindWinner = func(claim dedupclient.Claim) (dedupclient.Location, error) { return claim.Location, nil }
	c.Objects, c.Backends = objstoretest.NewStore(3)
	c.watcher = c.Metastore.WatchView("")
	c.rpc = nodetest.Start(t, "gateway", "gateway-0").RPC
	c.Catalog = catalogclient.NewClient(c.rpc, c.watcher.GetView)

	leadership, err := c.Metastore.Campaign(t.Context(), "setup")
	require.NoError(t, err)
	defer leadership.Resign()
	partitions, err := leadership.CreatePartitions(t.Context(), clusterview.Partition{
		Members: [3]string{"a", "b", "c"}, Kind: clusterview.PartitionShared, State: clusterview.PartitionActive,
	})
	require.NoError(t, err)
	c.Partition = partitions[0]
	return c
}

// SetClusterVersion must precede StartCatalog.
func (c *Cluster) SetClusterVersion(version int) {
	metastoretest.PutClusterVersion(c.t, c.metastoreConfig, version)
}

// register makes a node visible to the cluster's view. The result stops the node, as does the end of the test.
func (c *Cluster) register(role, name, url string, stopNode func()) (stop func()) {
	registration := c.Metastore.Register(&node.Node{Name: name, Role: role, URL: url})
	stop = sync.OnceFunc(func() {
		stopNode()
		registration.Close()
	})
	c.t.Cleanup(stop)
	_, err := c.watcher.WaitUntil(c.t.Context(), func(view *clusterview.View) bool {
		n, _ := view.GetNode(name)
		return n.IsLive
	})
	require.NoError(c.t, err)
	return stop
}

func (c *Cluster) newNodeName(role string) string {
	c.nodeCount++
	return fmt.Sprintf("%s-%d", role, c.nodeCount)
}

// StartCatalog starts a catalog that campaigns for controller.
func (c *Cluster) StartCatalog() (stop func()) {
	n := nodetest.Start(c.t, catalogclient.Role, c.newNodeName(catalogclient.Role))
	n.Logger = slog.New(slog.DiscardHandler)
	replica := catalog.NewReplica(c.Metastore, n.Logger)
	replica.Manifests = catalog.NewManifestCache(c.Objects, c.ManifestCacheSize)
	tracker := freshness.NewTracker(freshness.Sources{Metastore: c.Metastore, Views: c.watcher, Queue: c.Queue}, c.Metastore.ReadSnapshot)
	catalog.Serve(n, replica, tracker, c.watcher.GetView)
	candidate := controller.New(n, c.Config, controller.Dependencies{
		SyncChangeLog:      c.SyncChangeLog,
		WinnerFinder:       c.FindWinner,
		SyncAvailableLog:   func(context.Context) (int64, error) { return math.MaxInt64, nil },
		ListUploadProblems: func() []api.Problem { return nil },
		Metastore:          c.Metastore, Views: c.watcher, Entries: replica, Objects: c.Objects, Queue: c.Queue, Compactors: &compactorclient.Client{RPC: n.RPC},
	})
	c.Controller = candidate
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() { replica.Run(ctx) })
	group.Go(func() { tracker.Run(ctx) })
	group.Go(func() { candidate.Run(ctx) })
	c.WaitUntil("the catalog has loaded its entries", func() bool {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		return replica.Sync(ctx) == nil
	})
	return c.register(n.Role, n.Name, n.URL, func() {
		cancel()
		group.Wait()
		n.Close()
	})
}

// StartCompactor starts a compactor.
func (c *Cluster) StartCompactor() (stop func()) {
	n := nodetest.Start(c.t, compactorclient.Role, c.newNodeName(compactorclient.Role))
	ctx, cancel := context.WithCancel(c.t.Context())
	compactor.NewExecutor(compactor.Config{MemoryMiB: 1024}, c.Objects, c.Metastore.NewUploadLeases(ctx), slog.New(slog.DiscardHandler), n.Metrics).Serve(n.Mux)
	return c.register(n.Role, n.Name, n.URL, func() {
		n.Close()
		cancel()
	})
}

// StartFailingCompactor registers a compactor that serves no procedure.
func (c *Cluster) StartFailingCompactor() (stop func()) {
	n := nodetest.Start(c.t, compactorclient.Role, c.newNodeName(compactorclient.Role))
	return c.register(n.Role, n.Name, n.URL, func() { n.Close() })
}

// StartWriter registers a writer that serves only [payload.ClaimRecord].
func (c *Cluster) StartWriter(claimRecord func(context.Context, *payload.QueuedPointer) (*[]byte, error)) {
	n := nodetest.Start(c.t, writerclient.Role, c.newNodeName(writerclient.Role))
	payload.ClaimRecord.Handle(n.Mux, claimRecord)
	c.register(n.Role, n.Name, n.URL, func() { n.Close() })
}

// CreateTenant creates or updates a tenant with a query timeout that does not delay garbage collection, and returns its c.Table. Only that
// table gets retention, unless it is built in. A zero retention is the default.
func (c *Cluster) CreateTenant(id string, retention time.Duration) packmeta.Stream {
	limits := tenant.Limits{QueryTimeout: tenant.Duration(time.Second), Retention: tenant.Duration(retention)}.WithDefaults()
	if !c.Table.IsBuiltin() {
		limits.Tables, limits.Retention = tenant.DeclaredTables{c.Table: {Retention: limits.Retention}}, tenant.Limits{}.WithDefaults().Retention
	}
	created, err := c.Metastore.PutTenant(c.t.Context(), id, limits)
	require.NoError(c.t, err)
	return packmeta.Stream{Tenant: created.Ref(), Table: c.Table}
}

// File is the contents of one segment.
type File struct {
	Stream packmeta.Stream
	Data   []byte
	Info   segment.Info
	// IsQuarantined marks Data as a queue record, not a segment.
	IsQuarantined bool
	Reason        string
	QueueOffset   uint64
}

// NewFile returns a file whose rows have the given values of the field "id".
func (c *Cluster) NewFile(stream packmeta.Stream, ids ...int64) File {
	events := make([]batch.Event, len(ids))
	for index, id := range ids {
		events[index] = batch.Event{Time: 1e18 + id, Fields: map[string]any{"id": id, "tenant": stream.Tenant.ID}}
	}
	data, info, err := new(segment.Writer).AppendSegment(nil, batch.FromEvents(events))
	require.NoError(c.t, err)
	return File{Stream: stream, Data: data, Info: info}
}

// Commit uploads files as one pack, and commits it as the next queue offset.
func (c *Cluster) Commit(files ...File) *packmeta.Pack {
	ctx, endLease := context.WithCancel(c.t.Context())
	defer endLease()
	lease, err := c.Metastore.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(c.t, err)
	pack := &packmeta.Pack{Object: lease.NewObjectName()}
	var data []byte
	for _, file := range slices.SortedFunc(slices.Values(files), func(a, b File) int { return a.Stream.Compare(b.Stream) }) {
		if file.IsQuarantined {
			pack.Quarantined = append(pack.Quarantined, packmeta.QuarantinedRecord{Reason: file.Reason, QueueOffset: file.QueueOffset,
				Tenant: file.Stream.Tenant, Offset: int64(len(data)), Size: int64(len(file.Data)), Checksum: crc32c.Checksum(file.Data),
			})
			data = append(data, file.Data...)
			continue
		}
		pack.Segments = append(pack.Segments, packmeta.Segment{
			Tenant: file.Stream.Tenant, Table: file.Stream.Table, Offset: int64(len(data)), Size: file.Info.Size, Checksum: file.Info.Checksum,
			FooterSize: file.Info.FooterSize, RowCount: file.Info.RowCount, MinTime: file.Info.MinTime, MaxTime: file.Info.MaxTime,
		})
		data = append(data, file.Data...)
	}
	pack.Size = int64(len(data))
	pack.Locations, err = c.Objects.Put(ctx, pack.Object, data)
	require.NoError(c.t, err)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	advance := metastore.Advance{Partition: c.Partition.ID, OwnerEpoch: c.Partition.OwnerEpoch, Previous: c.position, Next: c.readNextPositionLocked()}
	_, err = c.Metastore.CommitPack(ctx, metastore.Commit{Lease: lease, Pack: pack, Advances: []metastore.Advance{advance}})
	require.NoError(c.t, err)
	c.position = advance.Next
	return pack
}

// readNextPositionLocked returns the position after the first uncommitted record, which it appends if there is none.
func (c *Cluster) readNextPositionLocked() clusterview.Position {
	ctx, committed := c.t.Context(), queue.Position(c.position)
	status, err := c.Queue.Status(ctx, c.Partition.ID)
	if err == nil && status.End == committed {
		_, err = c.Queue.Append(ctx, c.Partition.ID, "", []byte("record"))
	}
	require.NoError(c.t, err)
	result, err := c.Queue.Read(ctx, queue.ReadRequest{Partition: c.Partition.ID, From: committed, MaxBytes: 1})
	require.NoError(c.t, err)
	return clusterview.Position(result.Next)
}

// ListFiles returns all files of stream at a linearizable snapshot.
func (c *Cluster) ListFiles(stream packmeta.Stream) []catalogclient.File {
	listing, err := c.Catalog.ListFiles(c.t.Context(), catalogclient.ListRequest{Tenant: stream.Tenant, Table: stream.Table, Start: catalogclient.MinTime, End: catalogclient.MaxTime})
	require.NoError(c.t, err)
	return listing.Files
}

// ReadIDs returns the sorted values of "id" in the files of stream.
func (c *Cluster) ReadIDs(stream packmeta.Stream) (ids []int64) {
	for _, file := range c.ListFiles(stream) {
		data, err := c.Objects.ReadRange(c.t.Context(), objstore.Object{Name: file.Object, Locations: file.Locations}, file.Offset, file.Size)
		require.NoError(c.t, err)
		require.Equal(c.t, file.Checksum, crc32c.Checksum(data))
		events, err := segmenttest.ReadEvents(data)
		require.NoError(c.t, err)
		for _, event := range events {
			require.Equal(c.t, stream.Tenant.ID, event.Fields["tenant"])
			ids = append(ids, event.Fields["id"].(int64))
		}
	}
	slices.Sort(ids)
	return ids
}

// GetBackend returns the endpoint of a location.
func (c *Cluster) GetBackend(location string) *objstoretest.Backend {
	return c.Backends[slices.Index(c.Objects.Locations(), location)]
}

// CountCopies returns the number of endpoints that hold object.
func (c *Cluster) CountCopies(object string) (count int) {
	for _, backend := range c.Backends {
		if slices.Contains(backend.ListNames(), object) {
			count++
		}
	}
	return count
}

// WaitForProblems waits until the controller reports exactly the problems with the given codes, in any order.
func (c *Cluster) WaitForProblems(expected ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		health, err := catalogclient.ReadHealth(c.t.Context(), c.rpc, c.watcher.GetView)
		require.NoError(collect, err)
		var codes []string
		for _, problem := range health.Problems {
			codes = append(codes, problem.Code)
		}
		require.ElementsMatch(collect, expected, codes, "%v", health.Problems)
	}, time.Minute, 10*time.Millisecond)
}

// WaitUntil polls condition, and fails the test if it is still false after a minute.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
