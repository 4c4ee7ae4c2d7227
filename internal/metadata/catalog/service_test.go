package catalog

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/freshness"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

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
		source := catalogtest.NewFakeSource(5)
		source.ReadGate = make(chan struct{})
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
		source.Snapshot.Store(6)
		for range 100 {
			startSync()
		}
		close(source.ReadGate)
		synctest.Wait()
		require.EqualValues(t, 1, finishedCount.Load(), "the later calls wait for the watch to reach snapshot 6")
		source.Updates <- &packmeta.EntryUpdate{Snapshot: 6}
		synctest.Wait()
		require.EqualValues(t, 101, finishedCount.Load())
		require.EqualValues(t, 2, source.ReadCount.Load())
	})
}

func TestStaleListingsWaitOnceForAStalledRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := catalogtest.NewFakeSource(5)
		source.ReadGate = make(chan struct{})
		s, start := &server{replica: startReplica(t, source)}, time.Now()
		requireStale := func(expected bool) {
			isStale, err := s.establishSnapshot(t.Context(), true)
			require.NoError(t, err)
			require.Equal(t, expected, isStale)
		}
		requireStale(true)
		requireStale(true)
		require.Equal(t, staleTimeout, time.Since(start), "simulated time")
		close(source.ReadGate)
		synctest.Wait()
		requireStale(false)
	})
}

func TestReplicaScansAgainAfterLosingHistory(t *testing.T) {
	source := catalogtest.NewFakeSource(5)
	replica := startReplica(t, source)
	source.Snapshot.Store(9)
	source.Updates <- nil
	require.NoError(t, replica.Sync(t.Context()))
	require.EqualValues(t, 9, replica.GetVersion().Snapshot)
	require.Equal(t, 1, replica.GetCounts().Files)
}

func serveReplica(t testing.TB, name string, replica *Replica) clusterview.Node {
	n := nodetest.Start(t, catalogclient.Role, name)
	view := clusterview.NewView(clusterview.ViewContents{})
	Serve(n, replica, freshness.NewTracker(freshness.Sources{}, nil), func() *clusterview.View { return view })
	return clusterview.Node{Name: name, Role: catalogclient.Role, URL: n.URL, IsLive: true}
}

func newTestClient(t testing.TB, catalog clusterview.Node) *catalogclient.Client {
	view := clusterview.NewView(clusterview.ViewContents{Nodes: []clusterview.Node{catalog}})
	return catalogclient.NewClient(nodetest.Start(t, "gateway", "gateway-0").RPC, func() *clusterview.View { return view })
}

func TestSnapshotBehindTheIndexFailsListings(t *testing.T) {
	source := catalogtest.NewFakeSource(9)
	replica := startReplica(t, source)
	source.Snapshot.Store(5)
	source.Updates <- nil
	require.ErrorIs(t, replica.Sync(t.Context()), metaapi.ErrRolledBack)
	require.EqualValues(t, 9, replica.GetVersion().Snapshot)
}
