package etcdclient

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

func connectToMember(t *testing.T, url string) *Client {
	client, err := New([]string{url}, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// startMember starts a parallel test with its own server.
func startMember(t *testing.T) (context.Context, *Client) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, connectToMember(t, etcdtest.Start(t, metaapi.MaxTransactionOperations, metaapi.MaxRequestBytes, nil))
}

func createTenantKey(ctx context.Context, t *testing.T, client *Client, id string) (revision int64) {
	key := schema.TenantPrefix + id
	revision, err := client.UpdateKeys(ctx, []string{key}, func(current ReadSet) ([]clientv3.Op, error) { return current.PlanPut(key, "created"), nil })
	require.NoError(t, err)
	return revision
}

func TestUnreachableStoreIsUnavailable(t *testing.T) {
	ctx, direct := startMember(t)
	proxy := etcdtest.StartStallingProxy(t, direct.Endpoints[0].URL)
	proxy.Requests.Stall()
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err := connectToMember(t, proxy.URL).ReadRevision(ctx)
	require.ErrorIs(t, err, metaapi.ErrUnavailable)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDelayedCreationDoesNotUndoADeletion(t *testing.T) {
	ctx, client := startMember(t)
	keys := []string{schema.TenantPrefix + "acme"}
	read, err := client.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(keys[0])}, nil)
	require.NoError(t, err)
	current, comparisons := buildReadSet(keys, read)

	createTenantKey(ctx, t, client, "acme")
	wasFound, err := client.DeleteKey(ctx, keys[0])
	require.NoError(t, err)
	require.True(t, wasFound)
	delayed, err := client.RunTransaction(ctx, comparisons, current.PlanPut(keys[0], "delayed"), nil)
	require.NoError(t, err)
	require.False(t, delayed.Succeeded)
}

func TestWatchReportsCompactedHistory(t *testing.T) {
	ctx, client := startMember(t)
	var lastRevision int64
	for _, id := range []string{"a", "b", "c"} {
		lastRevision = createTenantKey(ctx, t, client, id)
	}
	_, err := client.Endpoints[0].KV.Compact(ctx, lastRevision)
	require.NoError(t, err)
	err = client.WatchPrefix(ctx, schema.ConfigPrefix, lastRevision-2, false, nil, func([]*mvccpb.Event, int64) error { return nil })
	require.ErrorIs(t, err, metaapi.ErrCompacted)
}
