// Package checkpoint names, lists and expires the objects in which query workers keep the partial results of repeated queries.
package checkpoint

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// Prefix starts the name of every checkpoint.
	Prefix = "checkpoints/"
	// MaxAge is how long a checkpoint is kept, and how long it keeps state that no query has read. So expired events leave within a day.
	MaxAge = 12 * time.Hour
	// keptCount is the number of a tenant's checkpoints that a sweep keeps. Two workers coordinate a tenant during a failover.
	keptCount = 2
	// slowListingDelay is how long a listing waits for the other endpoints after the first has answered.
	slowListingDelay = 250 * time.Millisecond
)

// Object is one checkpoint.
type Object struct {
	objstore.Object
	Size      int64
	Owner     tenant.Ref
	CreatedAt time.Time
	// DeletionSnapshot is the tenant's at the write. The checkpoint has no state from an earlier snapshot.
	DeletionSnapshot int64
}

// GetTenantPrefix returns the start of the names of owner's checkpoints.
func GetTenantPrefix(owner tenant.Ref) string {
	return fmt.Sprintf("%s%s/%d/", Prefix, owner.ID, owner.Incarnation)
}

// NewName returns a unique name. The names of a tenant sort by now.
func NewName(owner *tenant.Tenant, now time.Time) string {
	return fmt.Sprintf("%s%016x-%x-%s", GetTenantPrefix(owner.Ref()), now.UnixMilli(), owner.DeletionSnapshot, rand.Text())
}

// ParseName reports false for a name that NewName did not return.
func ParseName(name string) (object Object, isValid bool) {
	parts := strings.Split(strings.TrimPrefix(name, Prefix), "/")
	if len(parts) != 3 {
		return object, false
	}
	incarnation, incarnationErr := strconv.ParseUint(parts[1], 10, 64)
	var milliseconds int64
	_, timeErr := fmt.Sscanf(parts[2], "%x-%x-", &milliseconds, &object.DeletionSnapshot)
	object.Name, object.Owner, object.CreatedAt = name, tenant.Ref{ID: parts[0], Incarnation: incarnation}, time.UnixMilli(milliseconds)
	return object, incarnationErr == nil && timeErr == nil
}

// List returns the checkpoints with the given prefix by tenant, newest first. It fails only if no endpoint answers.
func List(ctx context.Context, store *objstore.Store, prefix string) (map[tenant.Ref][]Object, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type listing struct {
		objects []Object
		err     error
	}
	locations := store.Locations()
	listings := make(chan listing, len(locations))
	for _, location := range locations {
		go func() {
			objects, err := listLocation(ctx, store, location, prefix)
			listings <- listing{objects, err}
		}()
	}
	var all []Object
	var errs []error
	for range locations {
		if listed := <-listings; listed.err != nil {
			errs = append(errs, listed.err)
		} else {
			all = append(all, listed.objects...)
			time.AfterFunc(slowListingDelay, cancel)
		}
	}
	if len(errs) == len(locations) {
		return nil, errors.Join(errs...)
	}
	return groupByTenant(all), nil
}

// Exists reports whether the first of object's locations to answer within slowListingDelay has it.
func Exists(ctx context.Context, store *objstore.Store, object Object) bool {
	ctx, cancel := context.WithTimeout(ctx, slowListingDelay)
	defer cancel()
	errs := make(chan error, len(object.Locations))
	for _, location := range object.Locations {
		go func() {
			_, err := store.Stat(ctx, location, object.Name)
			errs <- err
		}()
	}
	for range object.Locations {
		if err := <-errs; err == nil || errors.Is(err, objstore.ErrNotFound) {
			return err == nil
		}
	}
	return false
}

func listLocation(ctx context.Context, store *objstore.Store, location, prefix string) (objects []Object, err error) {
	err = store.List(ctx, location, prefix, func(info objstore.Info) error {
		if object, isValid := ParseName(info.Name); isValid {
			object.Size, object.Locations = info.Size, []string{location}
			objects = append(objects, object)
		}
		return nil
	})
	return objects, err
}

// groupByTenant joins the largest copies of each object. Any other is truncated.
func groupByTenant(copies []Object) map[tenant.Ref][]Object {
	slices.SortFunc(copies, func(a, b Object) int { return cmp.Or(strings.Compare(b.Name, a.Name), cmp.Compare(b.Size, a.Size)) })
	groups := map[tenant.Ref][]Object{}
	for _, object := range copies {
		if group := groups[object.Owner]; len(group) == 0 || group[len(group)-1].Name != object.Name {
			groups[object.Owner] = append(group, object)
		} else if last := &group[len(group)-1]; last.Size == object.Size {
			last.Locations = append(last.Locations, object.Locations...)
		}
	}
	return groups
}

// ListObsolete returns the names of the checkpoints at location that are superseded, older than MaxAge, or may have deleted events.
// A wrong clock can only cost a scan, or keep a checkpoint for twice MaxAge.
func ListObsolete(ctx context.Context, store *objstore.Store, location string, hasDeletedEvents func(Object) bool) (names []string, err error) {
	objects, err := listLocation(ctx, store, location, Prefix)
	for _, group := range groupByTenant(objects) {
		for index, object := range group {
			if index >= keptCount || time.Since(object.CreatedAt).Abs() > MaxAge || hasDeletedEvents(object) {
				names = append(names, object.Name)
			}
		}
	}
	return names, err
}
