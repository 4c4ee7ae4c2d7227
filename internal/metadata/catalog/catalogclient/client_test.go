package catalogclient_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/freshness"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func startCatalog(t *testing.T, name string, source catalog.Source) clusterview.Node {
	replica := catalog.NewReplica(source, slog.New(slog.DiscardHandler))
	var group sync.WaitGroup
	group.Go(func() { replica.Run(t.Context()) })
	t.Cleanup(group.Wait)
	require.Eventually(t, replica.IsLoaded, time.Minute, time.Millisecond)
	n, view := nodetest.Start(t, catalogclient.Role, name), clusterview.NewView(clusterview.ViewContents{})
	catalog.Serve(n, replica, freshness.NewTracker(freshness.Sources{}, nil), func() *clusterview.View { return view })
	return clusterview.Node{Name: name, Role: catalogclient.Role, URL: n.URL, IsLive: true}
}

// newTestClient returns a client that asks the first catalog first.
func newTestClient(t testing.TB, catalogs ...clusterview.Node) *catalogclient.Client {
	view := clusterview.NewView(clusterview.ViewContents{Nodes: catalogs})
	client := catalogclient.NewClient(nodetest.Start(t, "gateway", "gateway-0").RPC, func() *clusterview.View { return view })
	client.SetPreferred(catalogs[0].Name)
	return client
}

func TestClientLeavesFrozenCatalog(t *testing.T) {
	frozen := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		<-t.Context().Done()
	}))
	t.Cleanup(frozen.Close)
	client := newTestClient(t, clusterview.Node{Name: "frozen", Role: catalogclient.Role, URL: frozen.URL, IsLive: true}, startCatalog(t, "healthy", catalogtest.NewFakeSource(5)))
	listing, err := client.ListFiles(t.Context(), catalogtest.NewListRequest(tenant.Logs))
	require.NoError(t, err)
	require.Len(t, listing.Files, 1)
	require.Equal(t, "healthy", client.RankCatalogs()[0].Name)
}

func TestListingWithoutQuorum(t *testing.T) {
	older, newer := catalogtest.NewFakeSource(5), catalogtest.NewFakeSource(7)
	older.IsDown.Store(true)
	newer.IsDown.Store(true)
	client := newTestClient(t, startCatalog(t, "older", older), startCatalog(t, "newer", newer))
	request := catalogtest.NewListRequest(tenant.Logs)
	_, err := client.ListFiles(t.Context(), request)
	require.True(t, apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable), "%v", err)

	request.AllowStale, request.MinSnapshot = true, 6
	listing, err := client.ListFiles(t.Context(), request)
	require.NoError(t, err)
	require.True(t, listing.IsStale)
	require.EqualValues(t, 7, listing.Snapshot)

	request.MinSnapshot = 8
	_, err = client.ListFiles(t.Context(), request)
	require.True(t, apierror.HasCode(err, catalogclient.CodeSnapshotTooOld), "%v", err)

	older.Snapshot.Store(8)
	older.Updates <- &packmeta.EntryUpdate{Snapshot: 8}
	older.IsDown.Store(false)
	listing, err = client.ListFiles(t.Context(), catalogtest.NewListRequest(tenant.Logs))
	require.NoError(t, err)
	require.False(t, listing.IsStale)
}

func TestConcurrentListingsShareCallsAndKeepTheirOwnFiles(t *testing.T) {
	client := newTestClient(t, startCatalog(t, "catalog-0", catalogtest.NewFakeSource(5)))
	var group errgroup.Group
	for index := range 4 * catalogclient.MaxBatchSize {
		group.Go(func() error {
			table, expectedCount := tenant.Logs, 1
			if index%3 == 0 {
				table, expectedCount = tenant.Spans, 0
			}
			request := catalogtest.NewListRequest(table)
			request.IsPaired = index%2 == 0 && index > 0 // One of these has no partner.
			listing, err := client.ListFiles(t.Context(), request)
			if err == nil && len(listing.Files) != expectedCount {
				err = fmt.Errorf("table %s has %d files, expected %d", table, len(listing.Files), expectedCount)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Zero(t, client.CountBatches())
}
