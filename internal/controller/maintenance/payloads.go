package maintenance

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// PayloadSweepCount is the length of a payload epoch, and the longest wait for trims, in sweep intervals.
	PayloadSweepCount = 4
	// maxPayloadCount bounds the names of one location in a collection.
	maxPayloadCount = 1 << 20
	// payloadDeleteConcurrency is that of one location. It is high, because each gateway uploads 20 objects a second.
	payloadDeleteConcurrency = 128
	// partitionCallTimeout covers an election.
	partitionCallTimeout     = 3 * time.Second
	partitionCallConcurrency = 64
)

var errListingFull = errors.New("the listing has reached its limit")

// PayloadCollector deletes the objects of the bulk path that no pointer names any longer, during one term.
type PayloadCollector struct {
	Dependencies
	Queue queue.Client
	// SweepInterval is the pause between two reads of the partitions' trimmed offsets.
	SweepInterval time.Duration
	// ListQuarantinedPayloads returns the set of the objects that quarantined pointers name.
	ListQuarantinedPayloads func(context.Context) (map[string]bool, error)

	// pending is the collection that waits for trims, or nil.
	pending *payloadCollection
}

// payloadCollection is objects of the bulk path that may be deleted once each partition is trimmed to its offset in ends.
//
// Invariants:
//  1. Every partition of one view has had its floor raised above the objects' epochs, after they were listed. A partition that is
//     newer accepts no pointer until it gets the floor of a later view. The change log has that view, so a restore lowers no floor.
//  2. A trim follows the change log, so no restore needs a trimmed pointer's object. A commit alone would not prove that.
type payloadCollection struct {
	// deletedByLocation has the objects of which only versions remain.
	namesByLocation, deletedByLocation map[string][]string
	ends                               map[uint32]uint64
}

// raiseFloors gives the data partitions of view its floor. It returns the end of each, after which no older pointer follows.
func (p *PayloadCollector) raiseFloors(ctx context.Context, view *clusterview.View) (map[uint32]uint64, error) {
	var ids []uint32
	for _, partition := range view.Partitions {
		if partition.Kind != clusterview.PartitionClaims {
			ids = append(ids, partition.ID)
		}
	}
	statuses, err := callPartitions(ctx, ids, func(ctx context.Context, id uint32) (queue.Status, error) {
		return p.Queue.RaiseFloor(ctx, id, view.PayloadEpochs.GetFloor())
	})
	ends := map[uint32]uint64{}
	for id, status := range statuses {
		ends[id] = status.End.Offset
	}
	return ends, err
}

// OpenPartitions lets new partitions accept pointers.
func (p *PayloadCollector) OpenPartitions(ctx context.Context) error {
	_, _ = p.raiseFloors(ctx, p.Views.GetView()) // The controller's backlog monitor reports a partition that does not answer.
	return nil
}

// callPartitions returns the result of call for each of ids that is not deleted.
func callPartitions(ctx context.Context, ids []uint32, call func(context.Context, uint32) (queue.Status, error)) (map[uint32]queue.Status, error) {
	var mutex sync.Mutex // guards statuses
	statuses := map[uint32]queue.Status{}
	var calls errgroup.Group
	calls.SetLimit(partitionCallConcurrency)
	for _, id := range ids {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, partitionCallTimeout)
			defer cancel()
			status, err := call(ctx, id)
			if errors.Is(err, queue.ErrDeleted) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			statuses[id] = status
			return err
		})
	}
	return statuses, calls.Wait()
}

// waitUntilTrimmed reports whether each partition is trimmed to its offset in ends within one epoch.
func (p *PayloadCollector) waitUntilTrimmed(ctx context.Context, ends map[uint32]uint64) (bool, error) {
	remaining := slices.Collect(maps.Keys(ends))
	for range PayloadSweepCount {
		statuses, err := callPartitions(ctx, remaining, p.Queue.Status)
		if err != nil {
			return false, err
		}
		maps.DeleteFunc(statuses, func(id uint32, status queue.Status) bool { return status.Trimmed.Offset >= ends[id] })
		if remaining = slices.Collect(maps.Keys(statuses)); len(remaining) == 0 {
			return true, nil
		}
		retry.Sleep(ctx, p.SweepInterval)
	}
	return false, nil
}

// CollectPayloads deletes the objects of the epochs below the floor, and starts a new epoch. A backlog delays both.
func (p *PayloadCollector) CollectPayloads(ctx context.Context) (err error) {
	if p.pending == nil {
		if p.pending, err = p.startPayloadCollection(ctx); p.pending == nil {
			return err
		}
	}
	if isTrimmed, err := p.waitUntilTrimmed(ctx, p.pending.ends); !isTrimmed {
		if err != nil {
			p.pending = nil // The partition may have left the topology.
		}
		return err
	}
	collection := p.pending
	p.pending = nil
	if err := p.Entries.Sync(ctx); err != nil {
		return err
	}
	isNeeded, err := p.ListQuarantinedPayloads(ctx)
	// A listing can miss a record that moves to another pack during it. A record moves at most once, so one of two listings has it.
	secondListing, secondErr := p.ListQuarantinedPayloads(ctx)
	maps.Copy(isNeeded, secondListing)
	if err = errors.Join(err, secondErr, p.SyncChangeLog(ctx)); err != nil { // A restore must not return a pointer to the quarantine.
		return err
	}
	view, err := p.Views.Refresh(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return err
	}
	return errors.Join(p.Store.AdvancePayloadEpoch(ctx, view.PayloadEpochs), p.deletePayloads(ctx, collection, isNeeded))
}

// startPayloadCollection returns nil if the bulk path has no object.
func (p *PayloadCollector) startPayloadCollection(ctx context.Context) (*payloadCollection, error) {
	view, err := p.Views.Refresh(ctx)
	if err != nil || view.IsGarbageCollectionSuspended {
		return nil, err
	}
	locations := p.Objects.Locations()
	listings, hasObjects := make([]*inventory, len(locations)), make([]bool, len(locations))
	var group sync.WaitGroup
	for index, location := range locations {
		group.Go(func() {
			listings[index], hasObjects[index] = p.listPayloads(ctx, location, view.PayloadEpochs.GetFloor())
		})
	}
	group.Wait()
	// The inventory reports a location that fails. Its objects are collected when it returns.
	if !slices.Contains(hasObjects, true) {
		return nil, nil
	}
	if listings, err = p.selectOwned(ctx, listings); len(listings) == 0 {
		return nil, err
	}
	if err := p.SyncChangeLog(ctx); err != nil {
		return nil, err
	}
	collection := &payloadCollection{namesByLocation: map[string][]string{}, deletedByLocation: map[string][]string{}}
	for _, listing := range listings {
		collection.namesByLocation[listing.location], collection.deletedByLocation[listing.location] = listing.unrecorded, listing.deleted
	}
	if collection.ends, err = p.raiseFloors(ctx, view); err != nil {
		return nil, err
	}
	return collection, nil
}

// listPayloads returns as unrecorded and deleted the objects of location below floor.
func (p *PayloadCollector) listPayloads(ctx context.Context, location string, floor uint64) (listing *inventory, hasObjects bool) {
	listing = &inventory{location: location}
	isBelowFloor := func(name string) bool {
		payloadEpoch, err := payload.ParsePayloadEpoch(name)
		hasObjects = hasObjects || err == nil
		return err == nil && payloadEpoch < floor
	}
	listing.err = p.Objects.ListInParallel(ctx, location, objstore.PayloadPrefix, 0, func(info objstore.Info) error {
		if isBelowFloor(info.Name) {
			listing.unrecorded = append(listing.unrecorded, info.Name)
		}
		if len(listing.unrecorded) >= maxPayloadCount {
			return errListingFull
		}
		return nil
	})
	if listing.err == nil || errors.Is(listing.err, errListingFull) {
		versions, err := p.Objects.ListDeletedInParallel(ctx, location, objstore.PayloadPrefix)
		if err != nil && ctx.Err() == nil { // The next collection erases them, and this one still frees the space of the others.
			p.Logger.Warn("the versions of deleted payloads cannot be listed", "location", location, "error", err)
		}
		listing.deleted, listing.err = slices.DeleteFunc(versions, func(name string) bool { return !isBelowFloor(name) }), nil
	}
	return listing, hasObjects
}

func (p *PayloadCollector) deletePayloads(ctx context.Context, collection *payloadCollection, isNeeded map[string]bool) error {
	var group errgroup.Group
	for location, names := range collection.deletedByLocation {
		names = slices.DeleteFunc(names, func(name string) bool { return isNeeded[name] })
		group.Go(func() error { return p.Objects.EraseDeleted(ctx, location, names) })
	}
	for location, names := range collection.namesByLocation {
		names = slices.DeleteFunc(names, func(name string) bool { return isNeeded[name] })
		group.Go(func() error {
			err := p.deleteConcurrently(ctx, location, names, payloadDeleteConcurrency)
			if err == nil {
				p.Metrics.DeletedObjects.WithLabelValues("payload").Add(float64(len(names)))
			}
			return err
		})
	}
	return group.Wait()
}
