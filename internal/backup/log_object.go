package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// logObject is one object of the change log: the changes of the revisions from first to last. Objects can overlap,
// because a controller may be deposed between an upload and its record of it.
type logObject struct {
	objstore.Object
	first, last int64
	// sizes is parallel to Locations. A copy may be truncated.
	sizes []int64
}

func formatLogPrefix(logID string) string { return backupformat.LogPrefix + logID + "/" }

// formatLogObjectName inverts the first revision, so that a listing starts with the newest object.
func formatLogObjectName(logID string, first, last int64) string {
	return fmt.Sprintf("%s%016x-%016x", formatLogPrefix(logID), ^uint64(first), last)
}

// parseRevisions sets first and last from the name, which starts with prefix.
func (o *logObject) parseRevisions(prefix string) error {
	var invertedFirst uint64
	if _, err := fmt.Sscanf(strings.TrimPrefix(o.Name, prefix), "%x-%x", &invertedFirst, &o.last); err != nil {
		return fmt.Errorf("parse the name of change log object %s: %w", o.Name, err)
	}
	o.first = int64(^invertedFirst)
	return nil
}

var errEndOfListing = errors.New("end of the requested objects")

// listLogAt returns the objects at one location whose first revision is at least minFirst, newest first.
func listLogAt(ctx context.Context, store *objstore.Store, location, logID string, minFirst int64) (objects []logObject, err error) {
	prefix := formatLogPrefix(logID)
	err = store.List(ctx, location, prefix, func(info objstore.Info) error {
		object := logObject{Object: objstore.Object{Name: info.Name, Locations: []string{location}}, sizes: []int64{info.Size}}
		if err := object.parseRevisions(prefix); err != nil {
			return err
		}
		if object.first < minFirst {
			return errEndOfListing
		}
		objects = append(objects, object)
		return nil
	})
	if errors.Is(err, errEndOfListing) {
		err = nil
	}
	return objects, err
}

// listLog returns the objects whose first revision is at least minFirst, oldest first. zones is that of [listQuorum].
func listLog(ctx context.Context, store *objstore.Store, logID string, minFirst int64, zones storeZones) ([]logObject, error) {
	copies, err := listQuorum(ctx, store, zones, func(ctx context.Context, location string) ([]logObject, error) {
		return listLogAt(ctx, store, location, logID, minFirst)
	})
	if err != nil {
		return nil, fmt.Errorf("list the change log: %w", err)
	}
	return mergeLogCopies(copies), nil
}

// mergeLogCopies returns one element for each object of copies, oldest first.
func mergeLogCopies(copies []logObject) []logObject {
	byName := map[string]logObject{}
	for _, object := range copies {
		object.Locations = append(object.Locations, byName[object.Name].Locations...)
		object.sizes = append(object.sizes, byName[object.Name].sizes...)
		byName[object.Name] = object
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b logObject) int { return cmp.Compare(a.first, b.first) })
}

// readChanges returns the changes of the first intact copy.
func (o logObject) readChanges(ctx context.Context, store *objstore.Store) (changes []recovery.Change, err error) {
	for index, location := range o.Locations {
		encoded := make([]byte, o.sizes[index])
		if err = store.ReadCopyInto(ctx, location, o.Name, 0, encoded); err == nil {
			if changes, err = recovery.DecodeChanges(encoded); err == nil {
				return changes, nil
			}
		}
	}
	return nil, fmt.Errorf("read change log object %s: %w", o.Name, err)
}

// pruneLog deletes the objects and stop markers at one location that end before minRevision.
func pruneLog(ctx context.Context, store *objstore.Store, location, logID string, minRevision int64) error {
	objects, err := listLogAt(ctx, store, location, logID, 0)
	for _, object := range slices.Backward(objects) {
		if err == nil && object.last < minRevision {
			err = store.Delete(ctx, object.Name, location)
		}
	}
	if err != nil {
		return err
	}
	prefix := formatLogPrefix(logID)
	deleted, err := store.ListDeleted(ctx, location, prefix)
	if err != nil {
		return err
	}
	deleted = slices.DeleteFunc(deleted, func(name string) bool {
		object := logObject{Object: objstore.Object{Name: name}}
		return object.parseRevisions(prefix) != nil || object.last >= minRevision
	})
	if err := store.EraseDeleted(ctx, location, deleted); err != nil {
		return err
	}
	return pruneStopMarkers(ctx, store, location, logID, minRevision)
}
