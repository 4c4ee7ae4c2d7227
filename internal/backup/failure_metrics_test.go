package backup

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestFailingBaseBackupIsInTheMetrics(t *testing.T) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := metastoretest.Start(t)
	store, _ := objstoretest.NewStore(3)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	service := NewService(nodetest.Start(t, "catalog", "catalog-0"), Config{BackupInterval: time.Hour, BackupCount: 1}, Dependencies{Metastore: client, Store: store})
	service.temporaryDirectory = filepath.Join(t.TempDir(), "missing")
	group.Go(func() { service.writeLog(ctx, &logWriter{Service: service, leadership: leadership}) })
	require.Eventually(t, func() bool { return testutil.ToFloat64(service.failureCount) > 1 }, 30*time.Second, 10*time.Millisecond)
	require.Error(t, service.maintainBackups(ctx, leadership))
	require.True(t, service.isBackupFailing.Load())

	service.temporaryDirectory = t.TempDir()
	require.NoError(t, service.maintainBackups(ctx, leadership))
	require.False(t, service.isBackupFailing.Load())
}
