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
	errs := make([]error, len(locations))
	var group sync.WaitGroup
	for index, location := range locations {
		group.Go(func() {
			names, err := checkpoint.ListObsolete(ctx, d.Objects, location, hasDeletedEvents)
			if err == nil {
				err = d.deleteObjects(ctx, location, names)
			}
			if err == nil {
				d.Metrics.DeletedObjects.WithLabelValues("checkpoint").Add(float64(len(names)))
				// In a bucket with versioning, the workers' own deletions leave versions.
				err = d.Objects.EraseDeleted(ctx, location, d.listDeleted(ctx, location, checkpoint.Prefix))
			}
			errs[index] = err
		})
	}
	group.Wait()
	for _, err := range errs {
		if err == nil {
			return nil
		}
	}
	return errors.Join(errs...)
}
