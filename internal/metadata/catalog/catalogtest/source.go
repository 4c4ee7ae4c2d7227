// Package catalogtest holds the fake metastore and the entries that the tests of the catalog and of its client share.
package catalogtest

import (
	"context"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Tenant owns every segment of [NewPack].
var Tenant = tenant.Ref{ID: "acme", Incarnation: 1}

// NewListRequest returns a request for all files of Tenant in table.
func NewListRequest(table tenant.Table) catalogclient.ListRequest {
	return catalogclient.ListRequest{Tenant: Tenant, Table: table, Start: catalogclient.MinTime, End: catalogclient.MaxTime}
}

// NewPack returns a pack of segmentCount segments, alternately logs and spans, from startTime on.
func NewPack(segmentCount int, startTime int64) *packmeta.Pack {
	pack := &packmeta.Pack{Object: packmeta.NewObjectName(int64(1)), Locations: []string{"a", "b"}, Size: int64(segmentCount)}
	for index := range int64(segmentCount) {
		pack.Segments = append(pack.Segments, packmeta.Segment{
			Tenant: Tenant, Table: tenant.BuiltinTables[index%2], Offset: index, Size: 1, RowCount: 1, MinTime: startTime + index, MaxTime: startTime + index + 10,
		})
	}
	return pack
}

// FakeSource is a metastore whose reads and watch the test controls.
type FakeSource struct {
	Snapshot, CompleteSnapshot atomic.Int64
	ReadCount                  atomic.Int64
	IsDown                     atomic.Bool
	DeferredEnds               packmeta.DeferredEnds
	// ReadGate, if not nil, delays each read after it has determined its result.
	ReadGate chan struct{}
	Updates  chan *packmeta.EntryUpdate
}

// NewFakeSource returns a source at snapshot.
func NewFakeSource(snapshot int64) *FakeSource {
	source := &FakeSource{Updates: make(chan *packmeta.EntryUpdate)}
	source.Snapshot.Store(snapshot)
	return source
}

// ReadSnapshot returns Snapshot, or fails if IsDown is set.
func (s *FakeSource) ReadSnapshot(context.Context) (int64, error) {
	s.ReadCount.Add(1)
	snapshot := s.Snapshot.Load()
	if s.ReadGate != nil {
		<-s.ReadGate
	}
	if s.IsDown.Load() {
		return 0, metaapi.ErrUnavailable
	}
	return snapshot, nil
}

// ScanEntriesStale equals ScanEntries.
func (s *FakeSource) ScanEntriesStale(ctx context.Context) (*packmeta.EntryUpdate, error) {
	return s.ScanEntries(ctx)
}

// ScanEntriesAt returns no entry.
func (s *FakeSource) ScanEntriesAt(_ context.Context, revision int64) (*packmeta.EntryUpdate, error) {
	return &packmeta.EntryUpdate{Snapshot: revision}, nil
}

// ScanEntries returns one pack with one segment.
func (s *FakeSource) ScanEntries(context.Context) (*packmeta.EntryUpdate, error) {
	pack := NewPack(1, 0)
	return &packmeta.EntryUpdate{Snapshot: s.Snapshot.Load(), Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: 2}}}, nil
}

// FindCompleteSnapshot returns CompleteSnapshot and, unless there is none, DeferredEnds.
func (s *FakeSource) FindCompleteSnapshot(context.Context) (int64, packmeta.DeferredEnds, error) {
	snapshot := s.CompleteSnapshot.Load()
	if snapshot == packmeta.NoCompleteSnapshot {
		return snapshot, packmeta.DeferredEnds{}, nil
	}
	return snapshot, s.DeferredEnds, nil
}

// FindCompleteSnapshotStale equals FindCompleteSnapshot.
func (s *FakeSource) FindCompleteSnapshotStale(ctx context.Context) (int64, packmeta.DeferredEnds, error) {
	return s.FindCompleteSnapshot(ctx)
}

// FindHistoryStart reports that no history is retained.
func (s *FakeSource) FindHistoryStart(_ context.Context, maxRevision int64) (revision, snapshot int64, err error) {
	return maxRevision, maxRevision, nil
}

// WatchEntries ends with ErrCompacted at a nil update.
func (s *FakeSource) WatchEntries(ctx context.Context, _ int64, apply func(*packmeta.EntryUpdate)) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case update := <-s.Updates:
			if update == nil {
				return metaapi.ErrCompacted
			}
			apply(update)
		}
	}
}
