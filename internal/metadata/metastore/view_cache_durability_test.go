package metastore

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

func TestSavedViewSurvivesPowerLoss(t *testing.T) {
	cache, syncedCache := newTestCache(t), newTestCache(t)
	cache.syncDirectory = func(path string) error {
		syncedCache = newTestCache(t)
		return os.CopyFS(filepath.Dir(syncedCache.path), os.DirFS(path))
	}
	view := clusterview.NewView(clusterview.ViewContents{Revision: 1})
	for _, value := range []string{testTenantValue, "", testTenantValue, "", testTenantValue, ""} {
		view = saveChange(t, cache, view, schema.TenantPrefix+"acme", value)
		recovered := syncedCache.load()
		require.NotNil(t, recovered)
		require.Equal(t, view.GetContents(), recovered.GetContents())
	}
}

func TestRevocationIsAppliedDuringSlowSaveAndSavedWithoutPause(t *testing.T) {
	const syncDuration = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cache, watcher, initial := newTestCache(t), &Watcher{advanced: make(chan struct{})}, clusterview.NewView(clusterview.ViewContents{})
		cache.syncDirectory = func(string) error {
			time.Sleep(syncDuration)
			return nil
		}
		watcher.view.Store(initial)
		ctx, cancel := context.WithCancel(t.Context())
		isStopped := make(chan struct{})
		go func() {
			defer close(isStopped)
			cache.saveChanges(ctx, watcher, initial)
		}()
		defer func() {
			cancel()
			<-isStopped
		}()
		applyEvent := func(eventType mvccpb.Event_EventType, id string, revision int64) {
			stored := &mvccpb.KeyValue{Key: []byte(schema.TenantPrefix + id), Value: []byte(testTenantValue), CreateRevision: revision, ModRevision: revision}
			require.NoError(t, watcher.applyEvents([]*mvccpb.Event{{Type: eventType, Kv: stored}}, revision))
			synctest.Wait()
		}
		getRevisionAfterSave := func() int64 {
			time.Sleep(2 * syncDuration)
			synctest.Wait()
			return cache.load().Revision
		}

		applyEvent(mvccpb.PUT, "first", 1)
		applyEvent(mvccpb.DELETE, "first", 2)
		_, exists := watcher.GetView().GetTenant("first")
		require.False(t, exists, "the deletion must not wait for the running save")
		require.EqualValues(t, 2, getRevisionAfterSave())

		applyEvent(mvccpb.PUT, "second", 3)
		require.EqualValues(t, 2, getRevisionAfterSave(), "other changes wait for the end of the pause")
		applyEvent(mvccpb.DELETE, "second", 4)
		require.EqualValues(t, 4, getRevisionAfterSave())
	})
}
