package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// readAheadCount is the number of log objects that are downloaded at once.
const readAheadCount = 32

// ErrLogGap reports revisions that the change log lacks or that cannot be read, although it has later ones.
var ErrLogGap = errors.New("the change log has a gap")

// ReadLog calls apply for each revision of a change log after afterRevision, in order, up to its end or to ErrLogGap.
// It returns ErrLogGap only if every location answers.
func ReadLog(ctx context.Context, store *objstore.Store, logID string, afterRevision int64, apply func(revision int64, changes []recovery.Change) error) error {
	objects, err := listLog(ctx, store, logID, 0, nil)
	if err != nil {
		return err
	}
	next, err := applyLogObjects(ctx, store, objects, afterRevision+1, apply)
	if !errors.Is(err, ErrLogGap) {
		return err
	}
	copies, err := listEveryLocation(store, func(location string) ([]logObject, error) { return listLogAt(ctx, store, location, logID, 0) })
	if err != nil {
		return fmt.Errorf("look for revision %d of the change log, which no other endpoint has; %w", next, err)
	}
	_, err = applyLogObjects(ctx, store, mergeLogCopies(copies), next, apply)
	return err
}

// applyLogObjects calls apply for each revision of objects from next on. It returns the first revision that was not applied.
func applyLogObjects(ctx context.Context, store *objstore.Store, objects []logObject, next int64, apply func(int64, []recovery.Change) error) (int64, error) {
	objects = slices.DeleteFunc(objects, func(object logObject) bool { return object.last < next })
	for batch := range slices.Chunk(objects, readAheadCount) {
		contents, failures := make([][]recovery.Change, len(batch)), make([]error, len(batch))
		var group errgroup.Group
		for index, object := range batch {
			group.Go(func() error {
				contents[index], failures[index] = object.readChanges(ctx, store)
				return ctx.Err()
			})
		}
		if err := group.Wait(); err != nil {
			return next, err
		}
		for index, object := range batch {
			if object.first > next {
				return next, fmt.Errorf("%w: it lacks the revisions from %d to %d", ErrLogGap, next, object.first-1)
			}
			if failures[index] != nil && object.last >= next {
				return next, fmt.Errorf("%w at revision %d: %w", ErrLogGap, next, failures[index])
			}
			changes := slices.DeleteFunc(contents[index], func(change recovery.Change) bool { return change.Revision < next })
			for ; next <= object.last; next++ {
				count := 0
				for count < len(changes) && changes[count].Revision == next {
					count++
				}
				if err := apply(next, changes[:count]); err != nil {
					return next, err
				}
				changes = changes[count:]
			}
		}
	}
	return next, nil
}
