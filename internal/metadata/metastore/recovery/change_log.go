package recovery

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// Change is the effect of a transaction on one key.
type Change struct {
	Revision   int64
	Key, Value string
	IsDeleted  bool
}

// GetEntryObject returns the name of the pack whose entry c adds, updates or deletes.
func (c Change) GetEntryObject() (object string, isEntry bool) {
	object, isEntry = strings.CutPrefix(c.Key, schema.EntryPrefix)
	return object, isEntry && strings.HasPrefix(object, packmeta.PackObjectPrefix) && !strings.HasSuffix(object, schema.RemovedKeySuffix)
}

// LogState is the progress of the change log, which package backup keeps in the object store.
type LogState struct {
	// ID names the log. It is empty if there is none.
	ID string `json:"id"`
	// The log has every change after StartRevision up to Revision. Both are 0 after a restore. StartRevision exceeds Revision
	// between the two transactions that start the log.
	StartRevision int64 `json:"start_revision"`
	Revision      int64 `json:"revision"`
	// IsStopped was set by release 0.2.0 with --backup-interval 0, whose trims and deletions did not wait for the log. A controller starts such a log again.
	IsStopped bool `json:"stopped,omitempty"`
	// IsReplayed marks a database file without a [clusterview.Restore] to which the whole log was applied, up to Revision.
	IsReplayed bool `json:"replayed,omitempty"`
	// Location is where the log of such a file was read.
	Location clusterview.LogLocation `json:"location,omitzero"`
}

// LogStatus is a linearizable read of the change log's state.
type LogStatus struct {
	LogState
	// StoreRevision is the revision of the read.
	StoreRevision int64
	// Suspension is nil unless the store is halted or a restore is unfinished. Its changes must then not be logged or backed up.
	Suspension error
	// KeyRevision is the revision that stored LogState.
	KeyRevision int64
}

// ReadLogStatus returns the status of the change log.
func (c Store) ReadLogStatus(ctx context.Context) (status LogStatus, err error) {
	response, err := c.etcd.ReadBatched(ctx, schema.ChangeLogKey, schema.HaltedKey, schema.RestoreKey)
	if err != nil {
		return status, err
	}
	status.StoreRevision = response.Header.Revision
	if etcdclient.GetFirstResult(response, 1) != nil {
		status.Suspension = metaapi.ErrRolledBack
	} else if etcdclient.GetFirstResult(response, 2) != nil {
		status.Suspension = metaapi.ErrRestoreUnfinished
	}
	if stored := etcdclient.GetFirstResult(response, 0); stored != nil {
		status.KeyRevision = stored.ModRevision
		status.LogState, err = schema.DecodeValue[LogState](stored)
	}
	return status, err
}

var errEndOfChanges = errors.New("end of the requested changes")

// ReadChanges returns the encoded changes after afterRevision, and the revision at which they end. That is
// maxRevision, or the first one at which they exceed maxSize bytes. It returns ErrCompacted if the history is lost.
func (c Store) ReadChanges(ctx context.Context, afterRevision, maxRevision int64, maxSize int) (encoded []byte, lastRevision int64, err error) {
	encoded, lastRevision = []byte{frame.Version}, afterRevision
	err = c.etcd.WatchPrefix(ctx, schema.RootPrefix, afterRevision, false, nil, func(events []*mvccpb.Event, revision int64) error {
		for _, event := range events {
			if event.Kv.ModRevision > maxRevision {
				break
			}
			if event.Kv.ModRevision > lastRevision && len(encoded) > maxSize {
				return errEndOfChanges
			}
			lastRevision = event.Kv.ModRevision
			encoded = appendChange(encoded, event)
		}
		if lastRevision = min(revision, maxRevision); lastRevision == maxRevision {
			return errEndOfChanges
		}
		return nil
	})
	if !errors.Is(err, errEndOfChanges) {
		return nil, 0, fmt.Errorf("read the changes after revision %d: %w", afterRevision, err)
	}
	return frame.AppendChecksum(encoded), lastRevision, nil
}

func appendChange(b []byte, event *mvccpb.Event) []byte {
	b = binary.AppendUvarint(b, uint64(event.Kv.ModRevision))
	b = frame.AppendString(b, string(event.Kv.Key))
	if event.Type == mvccpb.DELETE {
		return append(b, 0)
	}
	return frame.AppendString(append(b, 1), string(event.Kv.Value))
}

// DecodeChanges decodes the result of [Store.ReadChanges].
func DecodeChanges(encoded []byte) ([]Change, error) {
	var changes []Change
	d := frame.NewDecoder(encoded)
	for d.HasMore() {
		change := Change{Revision: int64(d.ReadUvarint()), Key: d.ReadString(), IsDeleted: d.ReadUint8() == 0}
		if !change.IsDeleted {
			change.Value = d.ReadString()
		}
		changes = append(changes, change)
	}
	return changes, d.Finish()
}

// HaltOnLogEvidence halts the store because the change log has changes that the store has lost. The evidence is void, and the
// result is ErrConflict, if the log's state has changed since status was read.
func (c Store) HaltOnLogEvidence(ctx context.Context, status LogStatus, evidence string) error {
	return c.etcd.HaltStore(ctx, evidence, schema.ChangeLogKey, func(stored *mvccpb.KeyValue) (bool, error) {
		return true, etcdclient.CheckRevision(schema.ChangeLogKey, stored, status.KeyRevision)
	})
}
