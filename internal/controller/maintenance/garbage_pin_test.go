package maintenance

import (
	"context"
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

// garbageStore has one garbage record, of objects that were added at the revisions 5 and 6.
type garbageStore struct{ Store }

func (garbageStore) ListGarbage(context.Context) ([]metastore.GarbageRecord, error) {
	var record metastore.GarbageRecord
	record.Objects = []packmeta.ReplacedObject{{Object: "older", AddedRevision: 5}, {Object: "newer", AddedRevision: 6}}
	return []metastore.GarbageRecord{record}, nil
}

func (garbageStore) ListBackups(context.Context) ([]recovery.Backup, error) { return nil, nil }

type emptyViews struct{ Views }

func (emptyViews) Refresh(context.Context) (*clusterview.View, error) {
	return clusterview.NewView(clusterview.ViewContents{}), nil
}

func TestReplacedObjectIsKeptWhileATailPinsIt(t *testing.T) {
	c := &collector{store: garbageStore{}, views: emptyViews{}, readUptime: func() time.Duration { return 0 }}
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
