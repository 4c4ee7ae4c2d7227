package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// ReadSnapshot returns the revision of the last transaction that changed an entry, or 0. It is linearizable.
func (c EntryStore) ReadSnapshot(ctx context.Context) (int64, error) {
	response, err := c.etcd.ReadKeys(ctx, schema.EntryHeadKey)
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return response.Kvs[0].ModRevision, nil
}

// ScanEntries returns all entries at one linearizable revision.
func (c EntryStore) ScanEntries(ctx context.Context) (*packmeta.EntryUpdate, error) {
	revision, err := c.ReadRevision(ctx)
	if err != nil {
		return nil, fmt.Errorf("scan entries: %w", err)
	}
	return c.ScanEntriesAt(ctx, revision)
}

// ScanEntriesAt returns all entries at a revision that is retained. It divides them among the members by the first digit of the
// object's name, because one member reads only about 100,000 per second.
func (c EntryStore) ScanEntriesAt(ctx context.Context, revision int64) (*packmeta.EntryUpdate, error) {
	bounds := []string{schema.EntryPrefix}
	for digit := 1; digit < 16; digit++ {
		bounds = append(bounds, fmt.Sprintf("%s%s%x", schema.EntryPrefix, packmeta.PackObjectPrefix, digit))
	}
	parts := make([]entryUpdateBuilder, len(bounds))
	err := c.etcd.ScanRanges(ctx, append(bounds, clientv3.GetPrefixRangeEnd(schema.EntryPrefix)), revision, func(index int, results []*mvccpb.KeyValue) error {
		return parts[index].addKeyValues(results)
	})
	if err != nil {
		return nil, fmt.Errorf("scan entries: %w", err)
	}
	update, changes := &packmeta.EntryUpdate{Revision: revision}, make([][]packmeta.EntryChange, len(parts))
	for index, part := range parts {
		update.Snapshot, update.SwapRevision, changes[index] = max(update.Snapshot, part.Snapshot), max(update.SwapRevision, part.SwapRevision), part.Changes
	}
	update.Changes = slices.Concat(changes...)
	return update, nil
}

// ScanEntriesStale returns all entries at a committed revision that may be old. It needs no quorum.
func (c EntryStore) ScanEntriesStale(ctx context.Context) (_ *packmeta.EntryUpdate, err error) {
	var builder entryUpdateBuilder
	if builder.Revision, err = c.etcd.ScanPrefixStale(ctx, schema.EntryPrefix, builder.addKeyValues); err != nil {
		return nil, fmt.Errorf("scan entries: %w", err)
	}
	return &builder.EntryUpdate, nil
}

// FindHistoryStart returns the oldest revision after which [EntryStore.WatchEntries] can start, and the snapshot at that
// revision. Both are maxRevision if no earlier revision is retained.
func (c EntryStore) FindHistoryStart(ctx context.Context, maxRevision int64) (revision, snapshot int64, err error) {
	revision, snapshot = maxRevision, maxRevision
	// A read does not report the compaction revision, so this is a binary search.
	for low := int64(1); low < revision; {
		middle := low + (revision-low)/2
		response, err := c.etcd.ReadKeys(ctx, schema.EntryHeadKey, clientv3.WithRev(middle))
		switch {
		case errors.Is(err, metaapi.ErrCompacted):
			low = middle + 1
		case err != nil:
			return 0, 0, fmt.Errorf("read the snapshot at revision %d: %w", middle, err)
		case len(response.Kvs) == 0:
			revision, snapshot = middle, 0
		default:
			revision, snapshot = middle, response.Kvs[0].ModRevision
		}
	}
	return revision, snapshot, nil
}

// WatchEntries passes every change after afterRevision to apply, until ctx ends or the history is lost (ErrCompacted).
// If it starts during an unfinished restore, it also ends when its member fails.
func (c EntryStore) WatchEntries(ctx context.Context, afterRevision int64, apply func(*packmeta.EntryUpdate)) error {
	isProvisional, err := c.etcd.IsRevisionProvisional(ctx, afterRevision)
	if err != nil {
		return err
	}
	return c.etcd.WatchPrefix(ctx, schema.EntryPrefix, afterRevision, isProvisional, nil, func(events []*mvccpb.Event, revision int64) error {
		if len(events) == 0 {
			return nil
		}
		builder := entryUpdateBuilder{EntryUpdate: packmeta.EntryUpdate{Revision: revision}}
		for _, event := range events {
			if err := builder.addKeyValue(event.Kv, event.Type == mvccpb.DELETE); err != nil {
				return err
			}
		}
		apply(&builder.EntryUpdate)
		return nil
	})
}
