package maintenance

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/query/checkpoint"
)

// checkpointSweepTimeout keeps an endpoint that does not answer from delaying the next sweep of the others.
const checkpointSweepTimeout = time.Minute

// CollectCheckpoints deletes the query workers' checkpoints that are superseded, too old, of a deleted tenant, or from before a deletion.
// They can be recomputed, so it needs no fence. It fails only if every endpoint does, since the inventory reports a single one.
func (d *Dependencies) CollectCheckpoints(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointSweepTimeout)
	defer cancel()
	view, locations := d.Views.GetView(), d.Objects.Locations()
	hasDeletedEvents := func(object checkpoint.Object) bool {
		owner, exists := view.GetTenant(object.Owner.ID)
		return view.IsTenantDeleted(object.Owner) || exists && owner.Ref() == object.Owner && object.DeletionSnapshot < owner.DeletionSnapshot
	}
	listings := make([]*inventory, len(locations))
	var group sync.WaitGroup
	for index, location := range locations {
		listing := &inventory{location: location}
		listings[index] = listing
		group.Go(func() {
			listing.unrecorded, listing.err = checkpoint.ListObsolete(ctx, d.Objects, location, hasDeletedEvents)
		})
	}
	group.Wait()
	owned, _ := d.selectOwned(ctx, listings) // The deletion of orphans reports the error.
	for _, listing := range owned {
		group.Go(func() { listing.err = d.deleteCheckpoints(ctx, listing.location, listing.unrecorded) })
	}
	group.Wait()
	var errs []error
	for _, listing := range listings {
		if listing.err == nil {
			return nil
		}
		errs = append(errs, listing.err)
	}
	return errors.Join(errs...)
}

func (d *Dependencies) deleteCheckpoints(ctx context.Context, location string, names []string) error {
	if err := d.deleteObjects(ctx, location, names); err != nil {
		return err
	}
	d.Metrics.DeletedObjects.WithLabelValues("checkpoint").Add(float64(len(names)))
	// In a bucket with versioning, the workers' own deletions leave versions.
	versions, err := d.Objects.ListDeleted(ctx, location, checkpoint.Prefix)
	if err != nil {
		return err
	}
	return d.Objects.EraseDeleted(ctx, location, versions)
}
