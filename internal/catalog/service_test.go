package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// fakeSource is a metastore whose reads and watch the test controls.
type fakeSource struct {
	snapshot  atomic.Int64
	readCount atomic.Int64
	isDown    atomic.Bool
	// readGate, if not nil, delays each read after it has determined its result.
	readGate chan struct{}
	updates  chan *metastore.EntryUpdate
}

func newFakeSource(snapshot int64) *fakeSource {
	source := &fakeSource{updates: make(chan *metastore.EntryUpdate)}
	source.snapshot.Store(snapshot)
	return source
}

func (s *fakeSource) ReadSnapshot(context.Context) (int64, error) {
	s.readCount.Add(1)
	snapshot := s.snapshot.Load()
	if s.readGate != nil {
		<-s.readGate
	}
	if s.isDown.Load() {
		return 0, metastore.ErrUnavailable
	}
	return snapshot, nil
}

func (s *fakeSource) ScanEntriesStale(ctx context.Context) (*metastore.EntryUpdate, error) {
	return s.ScanEntries(ctx)
}

func (s *fakeSource) ScanEntries(context.Context) (*metastore.EntryUpdate, error) {
	pack := newTestPack(1, 0)
	return &metastore.EntryUpdate{Snapshot: s.snapshot.Load(), Changes: []metastore.EntryChange{{Object: pack.Object, Pack: pack, Revision: 2}}}, nil
}

func (s *fakeSource) FindCompleteSnapshot(context.Context) (int64, error) { return 0, nil }

// FindHistoryStart reports that no history is retained.
func (s *fakeSource) FindHistoryStart(_ context.Context, maxRevision int64) (revision, snapshot int64, err error) {
	return maxRevision, maxRevision, nil
}

// WatchEntries ends with ErrCompacted at a nil update.
func (s *fakeSource) WatchEntries(ctx context.Context, _ int64, apply func(*metastore.EntryUpdate)) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case update := <-s.updates:
			if update == nil {
				return metastore.ErrCompacted
			}
			apply(update)
		}
	}
}

func startReplica(t testing.TB, source Source) *Replica {
	replica := NewReplica(source, slog.New(slog.DiscardHandler))
	var group sync.WaitGroup
	group.Go(func() { replica.Run(t.Context()) })
	t.Cleanup(group.Wait)
	<-replica.loaded
	return replica
}

func TestSyncSharesOnlyReadsThatStartLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newFakeSource(5)
		source.readGate = make(chan struct{})
		replica := startReplica(t, source)
		var finishedCount atomic.Int64
		startSync := func() {
			go func() {
				if replica.Sync(t.Context()) == nil {
					finishedCount.Add(1)
				}
			}()
			synctest.Wait()
		}
		startSync()
		source.snapshot.Store(6)
		for range 100 {
			startSync()
		}
		close(source.readGate)
		synctest.Wait()
		require.EqualValues(t, 1, finishedCount.Load(), "the later calls wait for the watch to reach snapshot 6")
		source.updates <- &metastore.EntryUpdate{Snapshot: 6}
		synctest.Wait()
		require.EqualValues(t, 101, finishedCount.Load())
		require.EqualValues(t, 2, source.readCount.Load())
	})
}

func TestStaleListingsWaitOnceForAStalledRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newFakeSource(5)
		source.readGate = make(chan struct{})
		s, start := &server{replica: startReplica(t, source)}, time.Now()
		requireStale := func(expected bool) {
			isStale, err := s.establishSnapshot(t.Context(), true)
			require.NoError(t, err)
			require.Equal(t, expected, isStale)
		}
		requireStale(true)
		requireStale(true)
		require.Equal(t, staleTimeout, time.Since(start), "simulated time")
		close(source.readGate)
		synctest.Wait()
		requireStale(false)
	})
}

func TestReplicaScansAgainAfterLosingHistory(t *testing.T) {
	source := newFakeSource(5)
	replica := startReplica(t, source)
	source.snapshot.Store(9)
	source.updates <- nil
	require.NoError(t, replica.Sync(t.Context()))
	require.EqualValues(t, 9, replica.GetVersion().Snapshot)
	require.Equal(t, 1, replica.GetCounts().Files)
}

func serveReplica(t testing.TB, name string, replica *Replica) metastore.Node {
	n := nodetest.Start(t, Role, name)
	view := metastore.NewView(metastore.ViewContents{})
	Serve(n, replica, func() *metastore.View { return view })
	return metastore.Node{Name: name, Role: Role, URL: n.URL, IsLive: true}
}

// newTestClient returns a client that asks the first catalog first.
func newTestClient(t testing.TB, catalogs ...metastore.Node) *Client {
	view := metastore.NewView(metastore.ViewContents{Nodes: catalogs})
	client := NewClient(nodetest.Start(t, "gateway", "gateway-0").RPC, func() *metastore.View { return view })
	client.preferred.Store(catalogs[0].Name)
	return client
}

func TestClientLeavesFrozenCatalog(t *testing.T) {
	frozen := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		<-t.Context().Done()
	}))
	t.Cleanup(frozen.Close)
	client := newTestClient(t, metastore.Node{Name: "frozen", Role: Role, URL: frozen.URL, IsLive: true}, serveReplica(t, "healthy", startReplica(t, newFakeSource(5))))
	listing, err := client.ListFiles(t.Context(), newListRequest(tenant.Logs))
	require.NoError(t, err)
	require.Len(t, listing.Files, 1)
	require.Equal(t, "healthy", client.rankCatalogs()[0].Name)
}

func TestListingWithoutQuorum(t *testing.T) {
	older, newer := newFakeSource(5), newFakeSource(7)
	older.isDown.Store(true)
	newer.isDown.Store(true)
	client := newTestClient(t, serveReplica(t, "older", startReplica(t, older)), serveReplica(t, "newer", startReplica(t, newer)))
	request := newListRequest(tenant.Logs)
	_, err := client.ListFiles(t.Context(), request)
	require.True(t, apierror.HasCode(err, CodeSnapshotUnavailable), "%v", err)

	request.AllowStale, request.MinSnapshot = true, 6
	listing, err := client.ListFiles(t.Context(), request)
	require.NoError(t, err)
	require.True(t, listing.IsStale)
	require.EqualValues(t, 7, listing.Snapshot)

	request.MinSnapshot = 8
	_, err = client.ListFiles(t.Context(), request)
	require.True(t, apierror.HasCode(err, CodeSnapshotTooOld), "%v", err)

	older.snapshot.Store(8)
	older.updates <- &metastore.EntryUpdate{Snapshot: 8}
	older.isDown.Store(false)
	listing, err = client.ListFiles(t.Context(), newListRequest(tenant.Logs))
	require.NoError(t, err)
	require.False(t, listing.IsStale)
}

func TestConcurrentListingsShareCallsAndKeepTheirOwnFiles(t *testing.T) {
	client := newTestClient(t, serveReplica(t, "catalog-0", startReplica(t, newFakeSource(5))))
	var group errgroup.Group
	for index := range 4 * maxBatchSize {
		group.Go(func() error {
			table, expectedCount := tenant.Logs, 1
			if index%3 == 0 {
				table, expectedCount = tenant.Spans, 0
			}
			request := newListRequest(table)
			request.IsPaired = index%2 == 0 && index > 0 // One of these has no partner.
			listing, err := client.ListFiles(t.Context(), request)
			if err == nil && len(listing.Files) != expectedCount {
				err = fmt.Errorf("table %s has %d files, expected %d", table, len(listing.Files), expectedCount)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Empty(t, client.newestBatches)
}

func TestSnapshotBehindTheIndexFailsListings(t *testing.T) {
	source := newFakeSource(9)
	replica := startReplica(t, source)
	source.snapshot.Store(5)
	source.updates <- nil
	require.ErrorIs(t, replica.Sync(t.Context()), metastore.ErrRolledBack)
	require.EqualValues(t, 9, replica.GetVersion().Snapshot)
}
