package metastore

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// OrphanSource is the part of the metastore that [FindOrphans] reads.
type OrphanSource interface {
	ListUploadLeases(ctx context.Context) (UploadLeaseSet, error)
	ListGarbage(ctx context.Context) ([]GarbageRecord, error)
}

// EntryIndex is a copy of the entries in memory.
type EntryIndex interface {
	// Sync waits until the copy has every transaction that was committed before the call.
	Sync(ctx context.Context) error
	GetEntry(object string) (packmeta.Entry, bool)
}

// FindOrphans returns those of objects that have no entry, will never get one, and are in no garbage record.
//
// An object moves from a live lease to an entry to a garbage record, never back, and the three are read in that order.
// So an object that is moving is seen in at least one of them.
func FindOrphans(ctx context.Context, source OrphanSource, entries EntryIndex, objects []string) ([]string, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	leases, err := source.ListUploadLeases(ctx)
	if err != nil {
		return nil, err
	}
	if err := entries.Sync(ctx); err != nil {
		return nil, err
	}
	orphans := slices.DeleteFunc(slices.Clone(objects), func(object string) bool {
		lease, err := packmeta.ParseObjectLease(object)
		_, hasEntry := entries.GetEntry(object)
		return err != nil || !leases.IsGone(lease) || hasEntry
	})
	if len(orphans) == 0 {
		return nil, nil
	}
	records, err := source.ListGarbage(ctx)
	if err != nil {
		return nil, err
	}
	isRecorded := map[string]bool{}
	for _, record := range records {
		for _, replaced := range record.Objects {
			isRecorded[replaced.Object] = true
		}
	}
	return slices.DeleteFunc(orphans, func(object string) bool { return isRecorded[object] }), nil
}
