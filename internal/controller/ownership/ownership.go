// Package ownership decides at which locations of the bucket a cluster may delete the objects that its metastore does not name.
// To a new or wrong metastore, every object of another cluster looks like garbage.
package ownership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// ErrForeignMarker reports that a location has the marker of another cluster.
var ErrForeignMarker = errors.New("another cluster has used the bucket")

// FindOwnedLocations returns those of reachable at which the cluster with storageID may delete. It lists only those locations, so
// that one which has just failed costs no second timeout. The result is valid even with an error.
//
// Invariant: a location is owned only if a listing of it has this cluster's marker, or if every location of store has answered.
// Only such a complete listing adds the marker, to each location that lacks it. No location is owned if any has a foreign marker.
func FindOwnedLocations(ctx context.Context, store *objstore.Store, storageID string, reachable []string) (owned []string, err error) {
	marker := metaapi.OwnerPrefix + storageID
	markers, errs := make([][]string, len(reachable)), make([]error, len(reachable))
	var group sync.WaitGroup
	for index, location := range reachable {
		group.Go(func() { markers[index], errs[index] = store.ListNames(ctx, location, metaapi.OwnerPrefix) })
	}
	group.Wait()
	for index, location := range reachable {
		for _, name := range markers[index] {
			if name != marker {
				return nil, fmt.Errorf("unreferenced objects are not deleted: %w: location %s has the marker %s, and this cluster's is %s", ErrForeignMarker, location, name, marker)
			}
		}
		if errs[index] == nil && len(markers[index]) > 0 {
			owned = append(owned, location)
		}
	}
	if err := errors.Join(errs...); err != nil || len(reachable) < len(store.Locations()) {
		return owned, err
	}
	for index, location := range reachable {
		if !slices.Contains(owned, location) {
			// A full store refuses the marker, and only deletions free it.
			group.Go(func() { errs[index] = store.PutCopy(ctx, location, marker, []byte(storageID)) })
		}
	}
	group.Wait()
	return reachable, errors.Join(errs...)
}
