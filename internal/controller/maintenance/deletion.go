package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/controller/ownership"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

const (
	// deleteConcurrency is the number of deletions in flight on an object-store node, of which a large cluster has many.
	deleteConcurrency = 16
	// externalDeleteConcurrency is that of an external bucket, which gets all of a cluster's deletions. At 40 ms a request it
	// deletes 1,600 objects a second, or 800 with versioning: below the 3,500 writes that S3 serves for a prefix.
	externalDeleteConcurrency = 64
)

// deleteObjects stops at the first error.
func (d *Dependencies) deleteObjects(ctx context.Context, location string, objects []string) error {
	if d.Objects.IsExternal(location) {
		return d.deleteConcurrently(ctx, location, objects, externalDeleteConcurrency)
	}
	return d.deleteConcurrently(ctx, location, objects, deleteConcurrency)
}

func (d *Dependencies) deleteConcurrently(ctx context.Context, location string, objects []string, concurrency int) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, object := range objects {
		group.Go(func() error {
			if err := errors.Join(groupCtx.Err(), failpoint.Hit("controller/before-object-delete")); err != nil {
				return err
			}
			return d.Objects.Delete(groupCtx, object, location)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("delete %d objects: %w", len(objects), err)
	}
	if len(objects) == 0 {
		return nil
	}
	// While versioning is suspended, the reply to a deletion may not show that it left a delete marker.
	versions, err := d.Objects.ListDeletedInParallel(ctx, location, objects[0])
	if err != nil || len(versions) == 0 {
		return err
	}
	return d.Objects.EraseDeleted(ctx, location, objects)
}

// selectOwned returns the successful inventories of the locations at which this cluster may delete. They are valid even with an error.
func (d *Dependencies) selectOwned(ctx context.Context, inventories []*inventory) ([]*inventory, error) {
	storageID, err := metastore.EnsureStorageID(ctx, d.Store)
	if err != nil {
		return nil, err
	}
	inventories = selectSuccessful(inventories)
	var reachable []string
	for _, listing := range inventories {
		reachable = append(reachable, listing.location)
	}
	owned, err := ownership.FindOwnedLocations(ctx, d.Objects, storageID, reachable)
	return slices.DeleteFunc(inventories, func(listing *inventory) bool { return !slices.Contains(owned, listing.location) }), err
}
