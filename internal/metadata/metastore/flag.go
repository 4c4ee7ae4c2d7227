package metastore

import (
	"cmp"
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// setFlag creates or deletes a key whose presence is its meaning. The reason is stored for operators.
func (c *connection) setFlag(ctx context.Context, key string, isSet bool, reason string) error {
	if !isSet {
		_, err := c.deleteKey(ctx, key)
		return err
	}
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		return current.planPut(key, encodeValue(reason)), nil
	})
	return err
}

// SetFull makes the store refuse, or accept again, the writes that make it grow: packs from writers, tenants, keys and
// dashboards. The embedded server sets it from the size of its database.
func (c NodeStore) SetFull(ctx context.Context, isFull bool) error {
	return c.setFlag(ctx, fullKey, isFull, "the database is over its soft limit")
}

const operatorSuspensionReason = "suspended by an operator"

// SetGarbageCollectionSuspended suspends or resumes the deletion of objects. A restore suspends it, and it cannot be resumed while that is
// unfinished or the store is halted.
func (c RecoveryStore) SetGarbageCollectionSuspended(ctx context.Context, isSuspended bool) error {
	if isSuspended {
		_, err := c.updateKeys(ctx, []string{gcSuspendedKey, restoreKey}, func(current readSet) ([]clientv3.Op, error) {
			mayEndWithRestore := current[restoreKey] != nil && string(current[gcSuspendedKey].GetValue()) == encodeValue(restoreSuspensionReason)
			if current[gcSuspendedKey] != nil && !mayEndWithRestore { // The reason of a restore also suspends expiry.
				return nil, nil
			}
			return current.planPut(gcSuspendedKey, encodeValue(operatorSuspensionReason)), nil
		})
		return err
	}
	status, err := c.ReadLogStatus(ctx)
	if err = cmp.Or(err, status.Suspension); err == nil {
		_, err = c.deleteKey(ctx, gcSuspendedKey)
	}
	return err
}
