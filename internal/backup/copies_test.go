package backup

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestDownloadAvoidsALocationWithCorruptCopies(t *testing.T) {
	store, backends := objstoretest.NewStore(3)
	name, err := createWithPartSize(t.Context(), metastoretest.Start(t).Recovery, store, t.TempDir(), 5000, false)
	require.NoError(t, err)
	var expected bytes.Buffer
	require.NoError(t, Download(t.Context(), store, name, &expected))
	for _, backend := range backends {
		for _, object := range backend.ListNames() {
			backend.FlipBit(object, 60)
			var actual bytes.Buffer
			require.NoError(t, Download(t.Context(), store, name, &actual), object)
			require.True(t, bytes.Equal(expected.Bytes(), actual.Bytes()), object)
			backend.FlipBit(object, 60)
		}
	}
}

func TestCheckCopiesFindsLostAndCorruptCopies(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	l.putTenant("acme")
	require.NoError(t, l.flush(ctx))
	logObjects := l.listObjects()
	for _, object := range []string{backupformat.FormatPartName(l.getOnlyBackupName(), 0), logObjects[len(logObjects)-1].Name} {
		require.NoError(t, CheckCopies(ctx, l.Metastore.Recovery, l.Store))
		l.findBackend(object).FlipBit(object, 10)
		require.ErrorIs(t, CheckCopies(ctx, l.Metastore.Recovery, l.Store), errLostCopies, object)
		l.findBackend(object).FlipBit(object, 10)
	}
	l.findBackend(l.getOnlyBackupName()).Clear()
	require.ErrorIs(t, CheckCopies(ctx, l.Metastore.Recovery, l.Store), errLostCopies)
}

func TestNewControllerChecksTheBackupBeforeItsFirstInterval(t *testing.T) {
	t.Parallel()
	l := startTestLog(t)
	l.findBackend(l.getOnlyBackupName()).Clear()
	<-l.backupRequests // The first flush has left this request.
	var scheduler sync.WaitGroup
	defer scheduler.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	scheduler.Go(func() { l.takeBackups(ctx, l.leadership) })
	require.Eventually(t, func() bool { return CheckCopies(ctx, l.Metastore.Recovery, l.Store) == nil }, time.Minute, 100*time.Millisecond)
}
