package backup

import (
	"encoding/hex"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// testLog is a change log that has its base backup.
type testLog struct {
	*logWriter
	t        *testing.T
	config   metastore.Config
	backends []*objstoretest.Backend
}

func startTestLog(t *testing.T) testLog { return startTestLogWithEndpoints(t, 3) }

func startTestLogWithEndpoints(t *testing.T, endpointCount int) testLog {
	config := metastoretest.StartServer(t)
	ctx, client := t.Context(), metastoretest.Connect(t, config)
	store, backends := objstoretest.NewStore(endpointCount)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	service := NewService(nodetest.Start(t, "catalog", "catalog-0"), Config{BackupInterval: time.Hour, BackupCount: 1}, Dependencies{Metastore: client, Store: store})
	l := testLog{&logWriter{Service: service, leadership: leadership}, t, config, backends}
	require.ErrorIs(t, l.flush(ctx), errNoBaseBackup)
	require.NoError(t, service.maintainBackups(ctx, leadership))
	require.NoError(t, l.flush(ctx))
	return l
}

func (l testLog) putTenant(id string) int64 {
	created, err := l.Metastore.PutTenant(l.t.Context(), id, tenant.Limits{})
	require.NoError(l.t, err)
	return int64(created.Incarnation)
}

func (l testLog) listObjects() []logObject {
	objects, err := listLog(l.t.Context(), l.Store, l.expected.ID, 0, nil)
	require.NoError(l.t, err)
	return objects
}

// readRevisions returns the revision of the last change of each key after afterRevision.
func (l testLog) readRevisions(afterRevision int64) (map[string]int64, error) {
	revisions := map[string]int64{}
	err := ReadLog(l.t.Context(), l.Store, l.expected.ID, afterRevision, func(revision int64, changes []recovery.Change) error {
		require.Equal(l.t, afterRevision+1, revision)
		afterRevision = revision
		for _, change := range changes {
			revisions[change.Key] = change.Revision
		}
		return nil
	})
	return revisions, err
}

func TestLogIsReadThroughOverlapsAndLostCopiesButNotGaps(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	first := l.putTenant("first")
	status, err := l.Metastore.Recovery.ReadLogStatus(ctx)
	require.NoError(t, err)
	_, err = l.extendLog(ctx, status) // A controller is deposed before it records this object.
	require.NoError(t, err)
	second := l.putTenant("second")
	l.expected = recovery.LogState{}
	require.NoError(t, l.flush(ctx))
	middle := l.listObjects()[1:]
	third := l.putTenant("third")
	require.NoError(t, l.flush(ctx))
	require.Len(t, middle, 2)

	newest := l.listObjects()[3]
	require.NoError(t, l.Store.Delete(ctx, newest.Name, newest.Locations[0]))
	revisions, err := l.readRevisions(l.expected.StartRevision)
	require.NoError(t, err)
	for id, expected := range map[string]int64{"first": first, "second": second, "third": third} {
		require.Equal(t, expected, revisions["zorvane/config/tenants/"+id])
	}

	for _, object := range middle {
		require.NoError(t, l.Store.Delete(ctx, object.Name))
	}
	_, err = l.readRevisions(l.expected.StartRevision)
	require.ErrorIs(t, err, ErrLogGap)
	require.ErrorContains(t, err, fmt.Sprint("to ", newest.first-1))
}

func TestLogWithChangesThatTheStoreLacksHaltsIt(t *testing.T) {
	for name, getRange := range map[string]func(logged, current int64) (first, last int64){
		"a later object":          func(logged, current int64) (int64, int64) { return logged + 2, current },
		"a future revision":       func(logged, current int64) (int64, int64) { return logged + 1, current + 100 },
		"another store's changes": func(logged, current int64) (int64, int64) { return logged + 1, current },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, l := t.Context(), startTestLog(t)
			first, last := getRange(l.expected.Revision, l.putTenant("first"))
			foreign, _, err := l.Metastore.Recovery.ReadChanges(ctx, 1, 2, math.MaxInt)
			require.NoError(t, err)
			_, err = l.Store.Put(ctx, formatLogObjectName(l.expected.ID, first, last), foreign)
			require.NoError(t, err)
			l.expected = recovery.LogState{}
			require.ErrorIs(t, l.flush(ctx), metaapi.ErrRolledBack)
			view, err := l.Metastore.LoadView(ctx)
			require.NoError(t, err)
			require.ErrorContains(t, view.CheckNotHalted(), fmt.Sprint("up to revision ", last))
			require.True(t, view.IsGarbageCollectionSuspended)
			require.ErrorIs(t, l.maintainBackups(ctx, l.leadership), metaapi.ErrRolledBack)
		})
	}
}

func TestLostHistoryFailsEveryFlushUntilANewBackup(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	previous := l.expected
	etcd, err := clientv3.New(clientv3.Config{Endpoints: l.config.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Compact(ctx, l.putTenant("first"))
	require.NoError(t, err)
	for range 2 {
		require.ErrorIs(t, l.flush(ctx), errNoBaseBackup)
	}
	_, err = l.readRevisions(previous.StartRevision)
	require.ErrorIs(t, err, ErrLogGap)

	require.NoError(t, l.maintainBackups(ctx, l.leadership), "the earlier backup is recent, but the log no longer continues it")
	require.NoError(t, l.flush(ctx))
	require.Equal(t, previous.ID, l.expected.ID)
}

func TestPruningKeepsTheLogOfTheRetainedBackup(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	oldest := l.listObjects()[0]
	require.NoError(t, l.flush(ctx))
	l.BackupInterval = time.Nanosecond
	require.NoError(t, l.maintainBackups(ctx, l.leadership))
	created := l.putTenant("first")
	require.NoError(t, l.flush(ctx))
	backups, err := l.Metastore.Recovery.ListBackups(ctx)
	require.NoError(t, err)
	require.Len(t, backups, 1)
	require.NotEqual(t, oldest.Name, l.listObjects()[0].Name)
	revisions, err := l.readRevisions(backups[0].StartRevision)
	require.NoError(t, err)
	require.Equal(t, created, revisions["zorvane/config/tenants/first"])
}

func TestReadChangesEndsAtAWholeRevisionAfterTheSizeLimit(t *testing.T) {
	ctx, l := t.Context(), startTestLog(t)
	first, second := l.putTenant("first"), l.putTenant("second")
	encoded, last, err := l.Metastore.Recovery.ReadChanges(ctx, first-1, second, 1)
	require.NoError(t, err)
	require.Equal(t, first, last)
	changes, err := recovery.DecodeChanges(encoded)
	require.NoError(t, err)
	require.Len(t, changes, 1)
}

func TestLogObjectFormat(t *testing.T) {
	require.Equal(t, "backups/log-ID/fffffffffffffff5-000000000000000b", formatLogObjectName("ID", 10, 11))
	golden, err := hex.DecodeString("010a016101017a0b016200336e6b45")
	require.NoError(t, err)
	changes, err := recovery.DecodeChanges(golden)
	require.NoError(t, err)
	require.Equal(t, []recovery.Change{{Revision: 10, Key: "a", Value: "z"}, {Revision: 11, Key: "b", IsDeleted: true}}, changes)
}

func TestRevisionIsBackedUpByAFlushOrABackup(t *testing.T) {
	t.Parallel()
	ctx, l := t.Context(), startTestLog(t)
	requireBackedUp := func(revision int64, expected bool) {
		t.Helper()
		actual, err := l.Metastore.Recovery.IsRevisionBackedUp(ctx, revision)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	first := l.putTenant("first")
	require.NoError(t, l.flush(ctx))
	second := l.putTenant("second")
	requireBackedUp(first, true)
	requireBackedUp(second, false)
	l.createManualBackup()
	requireBackedUp(second, true)
}
