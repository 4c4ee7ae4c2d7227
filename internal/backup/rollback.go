package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// RollbackDetector compares a metastore with the bucket, and halts it if it lacks writes of the cluster.
type RollbackDetector struct {
	Metastore *metastore.Client
	Store     *objstore.Store
	Logger    *slog.Logger
}

// CheckStore returns an error if the store was rolled back, was replaced by a restore, or has an unfinished restore.
func (d RollbackDetector) CheckStore(ctx context.Context) error {
	_, zones, err := readStoreZones(ctx, d.Metastore)
	if err != nil {
		return err
	}
	storageID, err := d.Metastore.GetRecord(ctx, metaapi.StorageIDRecordName)
	if err != nil {
		return err
	}
	status, err := d.Metastore.Recovery.ReadLogStatus(ctx)
	if err = cmp.Or(err, status.Suspension); err != nil {
		return err
	}
	err = d.checkStatus(ctx, string(storageID.Value), status, zones)
	if errors.Is(err, metaapi.ErrConflict) {
		return nil // A controller has extended the log meanwhile, which it does only after this check.
	}
	return err
}

// checkStatus returns ErrConflict if it found evidence, and status is no longer current.
func (d RollbackDetector) checkStatus(ctx context.Context, storageID string, status recovery.LogStatus, zones storeZones) error {
	evidence, err := d.findEvidence(ctx, storageID, status, zones)
	if err != nil || evidence == "" {
		return err
	}
	return d.haltStore(ctx, status, evidence)
}

func (d RollbackDetector) haltStore(ctx context.Context, status recovery.LogStatus, evidence string) error {
	return cmp.Or(d.Metastore.Recovery.HaltOnLogEvidence(ctx, status, evidence), fmt.Errorf("%w: %s", metaapi.ErrRolledBack, evidence))
}

func (d RollbackDetector) findEvidence(ctx context.Context, storageID string, status recovery.LogStatus, zones storeZones) (string, error) {
	markers, err := listMarkers(ctx, d.Store, storageID, zones)
	own := newHistory(storageID, status.StoreRevision, status.ID)
	if index := slices.IndexFunc(markers, own.isFencedBy); index >= 0 {
		return fmt.Sprintf("the store has generation %d and change log %q, but the cluster has continued as %s", own.restoreGeneration, own.logID, markers[index].formatName()), nil
	}
	if err != nil || status.ID == "" {
		return "", err
	}
	// A log that has not started must have no object in this generation.
	objects, err := listLog(ctx, d.Store, status.ID, max(status.Revision, clusterview.GetRestoreGenerationStart(status.StoreRevision))+1, zones)
	if err != nil {
		return "", err
	}
	for _, object := range slices.Backward(objects) {
		isLost := object.first > status.Revision+1
		if !isLost {
			if isLost, err = d.differsFromHistory(ctx, object); err != nil {
				return "", err
			}
		}
		if isLost {
			return fmt.Sprintf("the change log has changes up to revision %d that the store, at revision %d, does not have", object.last, status.StoreRevision), nil
		}
	}
	return "", nil
}

// differsFromHistory is false if the history is compacted.
func (d RollbackDetector) differsFromHistory(ctx context.Context, object logObject) (bool, error) {
	revision, err := d.Metastore.ReadRevision(ctx)
	if err != nil || revision < object.last {
		return err == nil, err
	}
	encoded, _, err := d.Metastore.Recovery.ReadChanges(ctx, object.first-1, object.last, math.MaxInt)
	if errors.Is(err, metaapi.ErrCompacted) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	history, historyErr := recovery.DecodeChanges(encoded)
	logged, err := object.readChanges(ctx, d.Store)
	if err = errors.Join(historyErr, err); err != nil {
		// The object is uploaded again, or covered by a longer one. Failing here would stop the log permanently.
		d.Logger.Warn("cannot compare the change log with the history", "error", err)
		return false, nil
	}
	return !slices.Equal(history, logged), nil
}
