package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// extraListingTimeout bounds the wait for the locations beyond a quorum. One of the quorum may have lost its disk.
const extraListingTimeout = 300 * time.Millisecond

// listQuorum concatenates the results of listAt from enough locations to include a copy of every object. With zones it waits
// extraListingTimeout for more; if that is nil, it waits for every location. With an error, the results are partial.
func listQuorum[Item any](ctx context.Context, store *objstore.Store, zones storeZones, listAt func(ctx context.Context, location string) ([]Item, error)) ([]Item, error) {
	type listing struct {
		location string
		items    []Item
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	locations := store.Locations()
	listings := make(chan listing, len(locations))
	for _, location := range locations {
		go func() {
			items, err := listAt(ctx, location)
			listings <- listing{location, items, err}
		}()
	}
	var items []Item
	var failures []error
	unlisted := slices.Clone(locations)
	isComplete := func() bool {
		return len(unlisted) < store.CopyCount() || store.CopyCount() > 1 && zones.areInOneZone(unlisted)
	}
	for range locations {
		result := <-listings
		if result.err != nil {
			failures = append(failures, result.err)
			continue
		}
		items = append(items, result.items...)
		unlisted = slices.DeleteFunc(unlisted, func(location string) bool { return location == result.location })
		if zones != nil && isComplete() {
			defer time.AfterFunc(extraListingTimeout, cancel).Stop()
		}
	}
	if !isComplete() {
		return items, newQuorumError(store, failures)
	}
	return items, nil
}

// listEveryLocation concatenates the results of listAt, and fails if one location does. Only such a listing proves that an object
// is lost: a location that a quorum omits may have its last copy.
func listEveryLocation[Item any](store *objstore.Store, listAt func(location string) ([]Item, error)) (items []Item, err error) {
	for _, location := range store.Locations() {
		listed, err := listAt(location)
		if err != nil {
			return nil, fmt.Errorf("bring %s back or, if it is lost, remove it from --object-endpoints: %w", location, err)
		}
		items = append(items, listed...)
	}
	return items, nil
}

// findLostObjects returns those of names, which have prefix, that no location has. It sends no request if names is empty.
func findLostObjects(ctx context.Context, store *objstore.Store, prefix string, names []string) ([]string, error) {
	if len(names) == 0 {
		return nil, nil
	}
	names = slices.Sorted(slices.Values(names))
	listed, err := listEveryLocation(store, func(location string) (listed []string, err error) {
		err = store.List(ctx, location, prefix, func(info objstore.Info) error {
			if _, isRequested := slices.BinarySearch(names, info.Name); isRequested {
				listed = append(listed, info.Name)
			}
			return nil
		})
		return listed, err
	})
	if err != nil {
		return nil, fmt.Errorf("look for %d objects that no other endpoint has, such as %s; %w", len(names), names[0], err)
	}
	slices.Sort(listed)
	return slices.DeleteFunc(names, func(name string) bool {
		_, exists := slices.BinarySearch(listed, name)
		return exists
	}), nil
}

func newQuorumError(store *objstore.Store, failures []error) error {
	return fmt.Errorf("%d of %d endpoints failed; bring them back or, if they are lost, remove them from --object-endpoints: %w",
		len(failures), len(store.Locations()), errors.Join(failures...))
}

// listObjectNames returns the sorted names that have prefix.
func listObjectNames(ctx context.Context, store *objstore.Store, prefix string) ([]string, error) {
	names, err := listQuorum(ctx, store, nil, func(ctx context.Context, location string) ([]string, error) {
		return store.ListNames(ctx, location, prefix)
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// listPacks returns the set of the bucket's packs. It keeps 8 bytes of each copy, since a bucket can have 25 million.
func listPacks(ctx context.Context, store *objstore.Store) (isListed func(object string) bool, err error) {
	hashes, err := listQuorum(ctx, store, nil, func(ctx context.Context, location string) (hashes []uint64, err error) {
		err = store.ListInParallel(ctx, location, packmeta.PackObjectPrefix, 0, func(info objstore.Info) error {
			hashes = append(hashes, hashName(info.Name))
			return nil
		})
		return hashes, err
	})
	return newNameSet(hashes), err
}

var nameSeed = maphash.MakeSeed()

func hashName(object string) uint64 { return maphash.String(nameSeed, object) }

// newNameSet returns the set of the objects whose results of hashName are in hashes, which it sorts.
func newNameSet(hashes []uint64) (hasObject func(object string) bool) {
	slices.Sort(hashes)
	return func(object string) bool {
		_, isFound := slices.BinarySearch(hashes, hashName(object))
		return isFound
	}
}
