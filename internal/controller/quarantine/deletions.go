package quarantine

import (
	"context"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

var errDeletionMissed = apierror.New(apierror.Unavailable, "timeout", "a deletion was made during the replay of a quarantined record: repeat the replay")

// listDeletions returns the deletions that cover one of items, which are of one tenant and hold the same requests or were committed together.
func (m *Manager) listDeletions(items []quarantinedItem) catalogclient.Deletions {
	return catalogclient.NewDeletions(slices.DeleteFunc(slices.Clone(m.Entries.ListDeletions(items[0].record.Tenant)), func(deletion packmeta.Entry) bool {
		return !slices.ContainsFunc(items, func(q quarantinedItem) bool { return deletion.CoversRecord(q.record) })
	}))
}

// checkDeletionsApplied returns an error if a deletion that is not in applied covers one of items.
func (m *Manager) checkDeletionsApplied(items []quarantinedItem, applied catalogclient.Deletions) error {
	if !applied.ContainsAll(m.listDeletions(items)) {
		return errDeletionMissed
	}
	return nil
}

// recordErasedRows lets writers find the fingerprints in pack, if applied has erased rows of records in their replay. pack may be nil.
func (m *Manager) recordErasedRows(ctx context.Context, pack *packmeta.Pack, applied catalogclient.Deletions, records ...[]byte) error {
	if pack == nil || len(applied) == 0 {
		return nil
	}
	erasedRowCount, maxRecordTime, maxDeletionTime := int64(0), int64(math.MinInt64), int64(math.MinInt64)
	for _, record := range records {
		header, _ := batch.DecodeHeader(record) // The compactor has decoded it.
		_, maxTime, _ := batch.FindTimeRange(record)
		erasedRowCount, maxRecordTime = erasedRowCount+int64(header.RowCount), max(maxRecordTime, maxTime)
	}
	for index := range pack.Segments {
		erasedRowCount -= pack.Segments[index].RowCount
	}
	for _, deletion := range applied {
		maxDeletionTime = max(maxDeletionTime, deletion.MaxTime)
	}
	if erasedRowCount == 0 {
		return nil
	}
	return m.Metastore.RecordErasedReplay(ctx, pack.Segments[0].Tenant, min(maxRecordTime, maxDeletionTime))
}
