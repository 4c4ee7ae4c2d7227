package metastore

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/failpoint"
)

// ReadSnapshot returns the revision of the last transaction that changed an entry, or 0. It is linearizable.
func (c *Client) ReadSnapshot(ctx context.Context) (int64, error) {
	response, err := c.get(ctx, entryHeadKey)
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return response.Kvs[0].ModRevision, nil
}

// ScanEntries returns all entries at one linearizable revision.
func (c *Client) ScanEntries(ctx context.Context) (*EntryUpdate, error) {
	return scanEntries(ctx, c.scanPrefix)
}

// ScanEntriesStale returns all entries at a committed revision that may be old. It needs no quorum.
func (c *Client) ScanEntriesStale(ctx context.Context) (*EntryUpdate, error) {
	return scanEntries(ctx, c.scanPrefixStale)
}

func scanEntries(ctx context.Context, scan func(context.Context, string, func([]*mvccpb.KeyValue) error) (int64, error)) (*EntryUpdate, error) {
	update := &EntryUpdate{}
	var err error
	update.Revision, err = scan(ctx, entryPrefix, func(results []*mvccpb.KeyValue) error {
		for _, stored := range results {
			if err := update.addKeyValue(stored, false); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("scan entries: %w", err)
	}
	return update, nil
}

// FindHistoryStart returns the oldest revision after which [Client.WatchEntries] can start, and the snapshot at that
// revision. Both are maxRevision if no earlier revision is retained.
func (c *Client) FindHistoryStart(ctx context.Context, maxRevision int64) (revision, snapshot int64, err error) {
	revision, snapshot = maxRevision, maxRevision
	// A read does not report the compaction revision, so this is a binary search.
	for low := int64(1); low < revision; {
		middle := low + (revision-low)/2
		response, err := c.get(ctx, entryHeadKey, clientv3.WithRev(middle))
		switch {
		case errors.Is(err, ErrCompacted):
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
func (c *Client) WatchEntries(ctx context.Context, afterRevision int64, apply func(*EntryUpdate)) error {
	return c.watchPrefix(ctx, entryPrefix, afterRevision, nil, func(events []*mvccpb.Event, revision int64) error {
		if len(events) == 0 {
			return nil
		}
		update := &EntryUpdate{Revision: revision}
		for _, event := range events {
			if err := update.addKeyValue(event.Kv, event.Type == mvccpb.DELETE); err != nil {
				return err
			}
		}
		apply(update)
		return nil
	})
}

// SwapEntries applies swap in one transaction and returns its revision. It is allowed while the store is full.
//
//   - ErrConflict: another swap, or an earlier attempt of this one, was applied after swap.BaseRevision.
//   - ErrLeaseExpired: the lease of an added pack is gone, so its object may be deleted at any time.
//   - ErrFenced: the term has ended.
//   - ErrUnavailable: the outcome is unknown.
func (l *Leadership) SwapEntries(ctx context.Context, swap *Swap) (int64, error) {
	writes, err := buildSwapOps(swap)
	if err != nil {
		return 0, newInvalidError("invalid_swap", err)
	}
	comparisons := []clientv3.Cmp{l.buildComparison(), clientv3.Compare(clientv3.ModRevision(entrySwapKey), "=", swap.BaseRevision)}
	for _, pack := range swap.Add {
		if lease, _ := ParseObjectLease(pack.Object); !failpoint.IsSet("disable/fencing") { // buildSwapOps has validated the name.
			comparisons = append(comparisons, buildUploadLeaseComparison(lease))
		}
	}
	if err := failpoint.Hit("controller/before-swap"); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	response, err := l.client.runTransaction(ctx, comparisons, writes, []clientv3.Op{clientv3.OpGet(controllerKey), clientv3.OpGet(entrySwapKey)})
	if err != nil {
		return 0, err
	}
	if err := failpoint.Hit("controller/after-swap"); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	switch {
	case response.Succeeded:
		return response.Header.Revision, nil
	case getFirstResult(response, 0).GetCreateRevision() != l.Term:
		l.cancel()
		return 0, fmt.Errorf("%w: controller term %d has ended", ErrFenced, l.Term)
	case getFirstResult(response, 1).GetModRevision() != swap.BaseRevision:
		return 0, checkRevision(entrySwapKey, getFirstResult(response, 1), swap.BaseRevision)
	}
	return 0, fmt.Errorf("%w: upload lease of object %s", ErrLeaseExpired, swap.Add[0].Object)
}

// ListGarbage is a linearizable read of the garbage records, oldest first.
func (c *Client) ListGarbage(ctx context.Context) ([]GarbageRecord, error) {
	records, _, err := listValues(ctx, c, garbagePrefix, func(stored *mvccpb.KeyValue) (record GarbageRecord, err error) {
		record.Revision = stored.CreateRevision
		if record.BaseRevision, err = strconv.ParseInt(string(stored.Key[len(garbagePrefix):]), 16, 64); err == nil {
			record.Objects, err = decodeReplacedObjects(stored.Value)
		}
		if err != nil {
			return record, newDecodeError(stored, err)
		}
		return record, nil
	})
	return records, err
}

// DeleteGarbage deletes records, which must be fewer than MaxTransactionOperations. Objects that remain of them become orphans.
func (l *Leadership) DeleteGarbage(ctx context.Context, records []GarbageRecord) error {
	_, err := l.update(ctx, nil, func(snapshot) ([]clientv3.Op, error) {
		deletes := make([]clientv3.Op, len(records))
		for index, record := range records {
			deletes[index] = clientv3.OpDelete(formatGarbageKey(record.BaseRevision))
		}
		return deletes, nil
	})
	return err
}
