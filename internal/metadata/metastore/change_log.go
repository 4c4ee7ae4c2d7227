package metastore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Change is the effect of a transaction on one key.
type Change struct {
	Revision   int64
	Key, Value string
	IsDeleted  bool
}

// GetEntryObject returns the name of the pack whose entry c adds, updates or deletes.
func (c Change) GetEntryObject() (object string, isEntry bool) {
	object, isEntry = strings.CutPrefix(c.Key, entryPrefix)
	return object, isEntry && strings.HasPrefix(object, PackObjectPrefix) && !strings.HasSuffix(object, removedKeySuffix)
}

// LogState is the progress of the change log, which package backup keeps in the object store.
type LogState struct {
	// ID names the log. It is empty if there is none.
	ID string `json:"id"`
	// The log has every change after StartRevision up to Revision. Both are 0 after a restore. StartRevision exceeds Revision
	// between the two transactions that start the log.
	StartRevision int64 `json:"start_revision"`
	Revision      int64 `json:"revision"`
	// IsStopped is true while backups are disabled. Trims and deletions then do not wait for the log.
	IsStopped bool `json:"stopped,omitempty"`
	// ConfirmedStopRevision is the revision that set IsStopped. It is 0 until a restore can detect the stop in the bucket.
	ConfirmedStopRevision int64 `json:"confirmed_stop_revision,omitempty"`
	// IsReplayed marks a database file without a [Restore] to which the whole log was applied, up to Revision.
	IsReplayed bool `json:"replayed,omitempty"`
	// Location is where the log of such a file was read.
	Location LogLocation `json:"location,omitzero"`
}

// LogLocation has the flags that locate a change log's bucket, without credentials.
type LogLocation struct {
	// Endpoints is separated by commas.
	Endpoints string `json:"endpoints"`
	Bucket    string `json:"bucket"`
	Region    string `json:"region"`
	CopyCount int    `json:"copies"`
}

// LogStatus is a linearizable read of the change log's state.
type LogStatus struct {
	LogState
	// StoreRevision is the revision of the read.
	StoreRevision int64
	// Suspension is nil unless the store is halted or a restore is unfinished. Its changes must then not be logged or backed up.
	Suspension error
	// stateRevision is the revision that stored LogState.
	stateRevision int64
}

// GetStateRevision returns the revision that stored LogState, ignoring the write of ConfirmedStopRevision.
func (s LogStatus) GetStateRevision() int64 { return cmp.Or(s.ConfirmedStopRevision, s.stateRevision) }

// ReadLogStatus returns the status of the change log.
func (c RecoveryStore) ReadLogStatus(ctx context.Context) (status LogStatus, err error) {
	response, err := c.runTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(changeLogKey), clientv3.OpGet(haltedKey), clientv3.OpGet(restoreKey)}, nil)
	if err != nil {
		return status, err
	}
	status.StoreRevision = response.Header.Revision
	if getFirstResult(response, 1) != nil {
		status.Suspension = ErrRolledBack
	} else if getFirstResult(response, 2) != nil {
		status.Suspension = ErrRestoreUnfinished
	}
	if stored := getFirstResult(response, 0); stored != nil {
		status.stateRevision = stored.ModRevision
		status.LogState, err = decodeValue[LogState](stored)
	}
	return status, err
}

// SwapLogState stores next if the state is still that of previous. Otherwise it returns ErrConflict.
func (l *Leadership) SwapLogState(ctx context.Context, previous LogStatus, next LogState) error {
	_, err := l.updateKeys(ctx, []string{changeLogKey}, func(current readSet) ([]clientv3.Op, error) {
		operations := current.planPut(changeLogKey, encodeValue(next))
		if operations == nil {
			return nil, nil
		}
		return operations, checkRevision(changeLogKey, current[changeLogKey], previous.stateRevision)
	})
	return err
}

// ErrBackupsDisabled means that there is no change log to wait for.
var ErrBackupsDisabled = errors.New("the controller has --backup-interval 0")

var errEndOfChanges = errors.New("end of the requested changes")

// ReadChanges returns the encoded changes after afterRevision, and the revision at which they end. That is
// maxRevision, or the first one at which they exceed maxSize bytes. It returns ErrCompacted if the history is lost.
func (c RecoveryStore) ReadChanges(ctx context.Context, afterRevision, maxRevision int64, maxSize int) (encoded []byte, lastRevision int64, err error) {
	encoded, lastRevision = []byte{entryFormatVersion}, afterRevision
	err = c.watchPrefix(ctx, rootPrefix, afterRevision, false, nil, func(events []*mvccpb.Event, revision int64) error {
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
	return appendEntryChecksum(encoded), lastRevision, nil
}

func appendChange(b []byte, event *mvccpb.Event) []byte {
	b = binary.AppendUvarint(b, uint64(event.Kv.ModRevision))
	b = appendEntryString(b, string(event.Kv.Key))
	if event.Type == mvccpb.DELETE {
		return append(b, 0)
	}
	return appendEntryString(append(b, 1), string(event.Kv.Value))
}

// DecodeChanges decodes the result of [RecoveryStore.ReadChanges].
func DecodeChanges(encoded []byte) ([]Change, error) {
	var changes []Change
	d := newEntryDecoder(encoded)
	for len(d.rest) > 0 {
		change := Change{Revision: int64(d.readUvarint()), Key: d.readString(), IsDeleted: d.readByte() == 0}
		if !change.IsDeleted {
			change.Value = d.readString()
		}
		changes = append(changes, change)
	}
	return changes, d.finish()
}
