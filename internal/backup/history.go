package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// history identifies the sequence of transactions that begins with a bootstrap or a restore.
type history struct {
	storageID         string
	restoreGeneration int64
	// logID is empty until the first change log of a bootstrapped store starts.
	logID string
}

func newHistory(storageID string, revision int64, logID string) history {
	return history{storageID: storageID, restoreGeneration: clusterview.GetRestoreGeneration(revision), logID: logID}
}

type markerState string

const (
	// markerRestored is written by finish-restore.
	markerRestored markerState = "restored"
	// markerLogged is written before the first sync of a history succeeds. Until then, that history has trimmed and deleted nothing.
	markerLogged markerState = "logged"
)

// historyMarker is an object that fences every other history of the cluster up to its generation.
//
// Invariant: a controller uploads a log object and then lists the markers at its locations. finish-restore writes its marker to
// enough locations to include one of those, and then lists the log. So either the restore finds the object, or the sync fails.
type historyMarker struct {
	history
	state markerState
}

func formatMarkerPrefix(storageID string) string { return objectPrefix + "history-" + storageID + "/" }

func (m historyMarker) formatName() string {
	return fmt.Sprintf("%s%08x-%s-%s", formatMarkerPrefix(m.storageID), m.restoreGeneration, m.state, m.logID)
}

func (m historyMarker) putCopy(ctx context.Context, store *objstore.Store, location string) error {
	return store.PutCopy(ctx, location, m.formatName(), []byte(m.logID))
}

// isFencedBy reports whether marker belongs to a history that has replaced h.
func (h history) isFencedBy(marker historyMarker) bool {
	return marker.restoreGeneration >= h.restoreGeneration && marker.history != h
}

// isSupersededBy reports whether a history that has replaced h may have trimmed or deleted what h refers to.
func (h history) isSupersededBy(marker historyMarker) bool {
	return marker.state == markerLogged && h.isFencedBy(marker)
}

func listMarkersAt(ctx context.Context, store *objstore.Store, location, storageID string) (markers []historyMarker, err error) {
	prefix := formatMarkerPrefix(storageID)
	err = store.List(ctx, location, prefix, func(info objstore.Info) error {
		marker := historyMarker{history: history{storageID: storageID}}
		fields := strings.ReplaceAll(strings.TrimPrefix(info.Name, prefix), "-", " ")
		if _, err := fmt.Sscanf(fields, "%x %s %s", &marker.restoreGeneration, &marker.state, &marker.logID); err != nil {
			return fmt.Errorf("parse the name of history marker %s: %w", info.Name, err)
		}
		markers = append(markers, marker)
		return nil
	})
	return markers, err
}

// listMarkers returns one element for each copy that it finds. zones is that of [listQuorum].
func listMarkers(ctx context.Context, store *objstore.Store, storageID string, zones storeZones) ([]historyMarker, error) {
	return listQuorum(ctx, store, zones, func(ctx context.Context, location string) ([]historyMarker, error) {
		return listMarkersAt(ctx, store, location, storageID)
	})
}

// fenceEarlierHistories writes the marker of the restore that began h to every location that answers. Those must overlap the
// locations of every upload, and number at least CopyCount, so that they overlap every quorum of listings too.
func (h history) fenceEarlierHistories(ctx context.Context, store *objstore.Store) error {
	locations := store.Locations()
	failures := make([]error, len(locations))
	var group sync.WaitGroup
	for index, location := range locations {
		group.Go(func() { failures[index] = historyMarker{h, markerRestored}.putCopy(ctx, store, location) })
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(failures) >= store.CopyCount() || len(locations)-len(failures) < store.CopyCount() {
		return newQuorumError(store, failures)
	}
	return nil
}

var errHistoryFenced = fmt.Errorf("%w: another history has replaced the store's", metaapi.ErrRolledBack)

// confirmAt returns nil once one listing of location has the marker that h is logged, and no marker that fences h.
func (h history) confirmAt(ctx context.Context, store *objstore.Store, location string) error {
	own := historyMarker{h, markerLogged}
	for range 2 {
		markers, err := listMarkersAt(ctx, store, location, h.storageID)
		if slices.ContainsFunc(markers, h.isFencedBy) {
			return errHistoryFenced
		}
		if err != nil || slices.Contains(markers, own) {
			return err
		}
		if err := own.putCopy(ctx, store, location); err != nil {
			return err
		}
	}
	return errors.New("location " + location + " does not list the uploaded object " + own.formatName())
}
