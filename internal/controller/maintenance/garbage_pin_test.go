package maintenance

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

type pinnedEntries struct {
	*catalog.Replica
	snapshot int64
}

func (e pinnedEntries) GetOldestPinnedSnapshot() int64 { return e.snapshot }

// garbageStore has one garbage record, at revision 7, of objects that were added at the revisions 5 and 6.
type garbageStore struct{ Store }

func (garbageStore) ListGarbage(context.Context) ([]metastore.GarbageRecord, error) {
	record := metastore.GarbageRecord{Revision: 7}
	record.Objects = []packmeta.ReplacedObject{{Object: "older", AddedRevision: 5}, {Object: "newer", AddedRevision: 6}}
	return []metastore.GarbageRecord{record}, nil
}

func (garbageStore) ListBackups(context.Context) ([]recovery.Backup, error) { return nil, nil }

func (garbageStore) ListPendingDeletions(context.Context) ([]metastore.DeletionRecord, error) {
	return nil, nil
}

type emptyViews struct{ Views }

func (emptyViews) Refresh(context.Context) (*clusterview.View, error) {
	return clusterview.NewView(clusterview.ViewContents{}), nil
}

func syncWholeLog(context.Context) (int64, error) { return math.MaxInt64, nil }

func TestReplacedObjectIsKeptWhileATailPinsIt(t *testing.T) {
	c := &collector{syncLog: syncWholeLog, store: garbageStore{}, views: emptyViews{}, readUptime: func() time.Duration { return 0 }}
	requireGarbage := func(pinnedSnapshot int64, expectedObject string, expectedRecordCount int) {
		c.entries = pinnedEntries{snapshot: pinnedSnapshot}
		batches, err := c.findReplaced(t.Context())
		require.NoError(t, err)
		require.Len(t, batches, 1)
		require.Equal(t, []string{expectedObject}, batches[0].listObjectsAt(""))
		require.Len(t, batches[0].records, expectedRecordCount)
	}
	requireGarbage(5, "older", 0)
	requireGarbage(math.MaxInt64, "newer", 1)
}

// A record whose objects were skipped must not be deleted as if they were gone.
func TestReplacedObjectIsDeletedOnceTheChangeLogHasItsSwap(t *testing.T) {
	c := &collector{store: garbageStore{}, entries: pinnedEntries{snapshot: math.MaxInt64}, views: emptyViews{}, readUptime: func() time.Duration { return 0 }}
	findBatches := func(loggedRevision int64, syncErr error) []garbageBatch {
		c.syncLog = func(context.Context) (int64, error) { return loggedRevision, syncErr }
		batches, err := c.findReplaced(t.Context())
		require.Equal(t, syncErr, err)
		return batches
	}
	require.Empty(t, findBatches(7, errors.New("the store is halted")))
	require.Empty(t, findBatches(6, nil))
	batches := findBatches(7, nil)
	require.Len(t, batches, 1)
	require.Equal(t, []string{"older", "newer"}, batches[0].listObjectsAt(""))
}
