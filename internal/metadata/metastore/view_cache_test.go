package metastore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

func newTestCache(t *testing.T) *viewCache {
	return &viewCache{path: filepath.Join(t.TempDir(), "view"), logger: slog.New(slog.DiscardHandler)}
}

// saveChange returns the successor of view in which key has value, or is deleted if value is empty.
func saveChange(t *testing.T, cache *viewCache, view *clusterview.View, key, value string) *clusterview.View {
	builder := clusterview.NewBuilder(view, view.Revision+1)
	event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), CreateRevision: view.Revision, ModRevision: view.Revision + 1}}
	if value == "" {
		event.Type = mvccpb.DELETE
	}
	require.NoError(t, applyConfigurationChange(builder, event.Kv, value == ""))
	changes := tenantChanges{isComplete: true}
	changes.addEvents([]*mvccpb.Event{event})
	require.NoError(t, cache.save(builder.View, changes))
	require.Equal(t, builder.View.GetContents(), cache.load().GetContents())
	return builder.View
}

var testTenantValue = schema.EncodeValue(storedTenant{Limits: tenant.DefaultLimits()})

func TestCacheWritesOnlyTheChangedTenant(t *testing.T) {
	cache, partitionKey := newTestCache(t), schema.FormatPartitionKey(schema.PartitionPrefix, 7)
	base := saveChange(t, cache, buildLargeView(), partitionKey, schema.EncodePartition(clusterview.Partition{ID: 7, OwnerEpoch: 1}))
	view := saveChange(t, cache, base, schema.TenantPrefix+"acme", testTenantValue)
	saveChange(t, cache, view, partitionKey, schema.EncodePartition(clusterview.Partition{ID: 7, OwnerEpoch: 2}))
	require.Less(t, cache.logSize, 1000)
	for _, suffix := range []string{viewLogSuffix, viewUpdateSuffix} {
		data, err := os.ReadFile(cache.path + suffix)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(cache.path+suffix, 100))
		require.Equal(t, base.GetContents(), cache.load().GetContents(), "a damaged %s file leaves the unchanged base file", suffix)
		require.NoError(t, os.WriteFile(cache.path+suffix, data, 0o600))
	}
}

func TestCacheEqualsTheViewAcrossRewritesOfItsBase(t *testing.T) {
	cache, view, random := newTestCache(t), clusterview.NewView(clusterview.ViewContents{Revision: 1}), rand.New(rand.NewPCG(1, 1))
	for range 60 {
		view = saveChange(t, cache, view, fmt.Sprint(schema.TenantPrefix, random.IntN(8)), []string{"", testTenantValue, testTenantValue}[random.IntN(3)])
		require.Less(t, cache.logSize, cache.baseSize+1000)
	}
}

func TestWatcherLogsChangesAfterItsFirstSave(t *testing.T) {
	ctx, client := startTestClient(t)
	cache := newTestCache(t)
	watcher := client.WatchView(cache.path)
	for _, id := range []string{"first", "second", "third"} {
		_, err := client.PutTenant(ctx, id, tenant.Limits{})
		require.NoError(t, err)
		expected, err := watcher.Refresh(ctx)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			cached := cache.load()
			return cached != nil && cached.Revision == expected.Revision
		}, 30*time.Second, 10*time.Millisecond)
		require.Equal(t, expected.GetContents(), cache.load().GetContents())
	}
	require.FileExists(t, cache.path+viewLogSuffix)
}
