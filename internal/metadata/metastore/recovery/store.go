// Package recovery has the metastore's side of backups, the change log and restores. [Store] works on a running metastore, and
// the functions that take an [OfflineStore] on a database file. Package backup keeps the data in the object store.
package recovery

import (
	"cmp"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// Store serves backups, the change log and restores. It is safe for concurrent use.
type Store struct {
	etcd *etcdclient.Client
}

// NewStore returns the store that uses etcd.
func NewStore(etcd *etcdclient.Client) Store { return Store{etcd} }

const operatorSuspensionReason = "suspended by an operator"

// SetGarbageCollectionSuspended suspends or resumes the deletion of objects. A restore suspends it, and it cannot be resumed while that is
// unfinished or the store is halted.
func (c Store) SetGarbageCollectionSuspended(ctx context.Context, isSuspended bool) error {
	if isSuspended {
		_, err := c.etcd.UpdateKeys(ctx, []string{schema.GCSuspendedKey, schema.RestoreKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
			mayEndWithRestore := current[schema.RestoreKey] != nil && string(current[schema.GCSuspendedKey].GetValue()) == schema.EncodeValue(schema.RestoreSuspensionReason)
			if current[schema.GCSuspendedKey] != nil && !mayEndWithRestore { // The reason of a restore also suspends expiry.
				return nil, nil
			}
			return current.PlanPut(schema.GCSuspendedKey, schema.EncodeValue(operatorSuspensionReason)), nil
		})
		return err
	}
	status, err := c.ReadLogStatus(ctx)
	if err = cmp.Or(err, status.Suspension); err == nil {
		_, err = c.etcd.DeleteKey(ctx, schema.GCSuspendedKey)
	}
	return err
}
