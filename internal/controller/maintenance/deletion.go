package maintenance

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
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
	// While versioning is suspended, the reply to a deletion may not show that it left a delete marker.
	if len(objects) > 0 && len(d.listDeleted(ctx, location, objects[0])) > 0 {
		return d.Objects.EraseDeleted(ctx, location, objects)
	}
	return nil
}

// listDeleted only logs an error, because a store need not implement versioning.
func (d *Dependencies) listDeleted(ctx context.Context, location, prefix string) []string {
	names, err := d.Objects.ListDeletedInParallel(ctx, location, prefix)
	if err != nil && ctx.Err() == nil {
		d.Logger.Warn("the versions of deleted objects cannot be listed", "location", location, "error", err)
	}
	return names
}

// checkOwnership returns an error if another cluster has used the bucket. To a new or wrong metastore, every object
// of that cluster looks like an orphan.
func (d *Dependencies) checkOwnership(ctx context.Context, inventories []*inventory) error {
	storageID, err := metastore.EnsureStorageID(ctx, d.Store)
	if err != nil {
		return err
	}
	marker, markerCount := metaapi.OwnerPrefix+storageID, 0
	for _, listing := range inventories {
		for _, owner := range listing.owners {
			if owner != marker {
				return fmt.Errorf("orphans are not deleted: location %s has the marker %s of another cluster, and this cluster's is %s", listing.location, owner, marker)
			}
			markerCount++
		}
	}
	if markerCount < d.Objects.CopyCount() {
		_, err = d.Objects.Put(ctx, marker, []byte(storageID))
	}
	return err
}
