package worker

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/deletion"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// deletionCacheBytes bounds the compiled predicates of deletions, each of which counts as planBytesPerByte times its text.
	deletionCacheBytes = 128 << 20
	planBytesPerByte   = 64
)

// loadDeletions returns the plans of the deletions that apply to file.
func (q *Query) loadDeletions(ctx context.Context, file *catalogclient.File) ([]*plan.Plan, error) {
	if file.Deletions == nil {
		return nil, nil
	}
	// The files of a query start together, and need the same predicates.
	q.deletionMutex.Lock()
	defer q.deletionMutex.Unlock()
	plans := make([]*plan.Plan, len(*file.Deletions))
	for index, described := range *file.Deletions {
		var isCached bool
		if plans[index], isCached = q.worker.deletions.Get(q.tenant.Ref(), described.Object); isCached {
			continue
		}
		data, err := q.readPredicate(ctx, described)
		if err == nil {
			err = q.NewThread().Run(ctx, func() (err error) {
				plans[index], err = deletion.CompilePredicate(data)
				return err
			})
		}
		if err != nil {
			return nil, err
		}
		q.worker.deletions.Put(q.tenant.Ref(), q.tenant.Limits.Weight, described.Object, plans[index], planBytesPerByte*described.Size)
	}
	return plans, nil
}

// readPredicate fails like the read of a file, so that a query whose snapshot is too old starts again.
func (q *Query) readPredicate(ctx context.Context, described catalogclient.Deletion) ([]byte, error) {
	data, err := deletion.ReadPredicate(ctx, q.worker.store, q.getJobs().storeFlow, described)
	switch {
	case err == nil || ctx.Err() != nil:
		return data, ctx.Err()
	case errors.Is(err, objstore.ErrNotFound):
		return nil, apierror.New(apierror.Internal, CodeFileNotFound, "object %s is missing from the object store", described.Object)
	}
	q.worker.logger.Warn("read of the predicate of a deletion failed", "tenant", q.tenant.ID, "error", err)
	return nil, apierror.New(apierror.Unavailable, CodeStoreUnavailable, "the object store did not return an intact copy of object %s", described.Object)
}
