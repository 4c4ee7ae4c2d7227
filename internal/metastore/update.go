package metastore

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/retry"
)

// snapshot is a set of keys read at one revision. A key that does not exist maps to nil.
type snapshot map[string]*mvccpb.KeyValue

// update is an optimistic transaction: it reads keys, passes them to plan, and applies the operations that plan returns
// if none of the keys has changed. Otherwise it starts again. It returns the revision of the write, or of the read if
// plan returned no operation.
//
// An attempt that timed out can be applied nevertheless, so plan must recognize its own earlier result.
//
// Invariant: a delayed transaction is never applied after a later one on the same keys, provided that it writes a key
// that it read. A present key is compared by revision. An absent key may have been created and deleted meanwhile, so
// the deletion marker is compared as well.
func (c *Client) update(ctx context.Context, keys []string, plan func(current snapshot) ([]clientv3.Op, error)) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reads := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		reads[index] = clientv3.OpGet(key)
	}
	response, err := c.runTransaction(ctx, nil, reads, nil)
	var delay retry.Backoff
	for conflictCount := 0; err == nil; conflictCount++ {
		current, comparisons := buildSnapshot(keys, response)
		operations, planError := plan(current)
		if planError != nil || len(operations) == 0 {
			return response.Header.Revision, planError
		}
		for _, operation := range operations {
			if operation.IsDelete() {
				operations = append(operations, clientv3.OpPut(deletionMarkerKey, encodeBytes(nil)))
				break
			}
		}
		response, err = c.runTransaction(ctx, comparisons, operations, reads)
		if err == nil && response.Succeeded {
			return response.Header.Revision, nil
		}
		if err == nil && conflictCount >= conflictsBeforeBackoff {
			delay.Wait(ctx)
			response, err = c.runTransaction(ctx, nil, reads, nil)
		}
	}
	return 0, err
}

// conflictsBeforeBackoff is the number of conflicts that update retries at once.
const conflictsBeforeBackoff = 3

// buildSnapshot returns the results of reading keys, and the comparisons that hold while they are current.
func buildSnapshot(keys []string, response *clientv3.TxnResponse) (snapshot, []clientv3.Cmp) {
	current := make(snapshot, len(keys))
	comparisons := make([]clientv3.Cmp, 0, len(keys)+1)
	hasAbsentKey := false
	for index, key := range keys {
		current[key] = getFirstResult(response, index)
		hasAbsentKey = hasAbsentKey || current[key] == nil && key != fullKey
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(key), "=", current[key].GetModRevision()))
	}
	if hasAbsentKey {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(deletionMarkerKey), "<", response.Header.Revision+1))
	}
	return current, comparisons
}

// planPut returns the operation that stores value, or none if key already has it.
func (s snapshot) planPut(key, value string) []clientv3.Op {
	if string(s[key].GetValue()) == value {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(key, value)}
}

// checkSpace returns ErrFull if the store is over its soft limit. REQUIRES: s includes fullKey.
func (s snapshot) checkSpace() error {
	if s[fullKey] != nil {
		return ErrFull
	}
	return nil
}

// deleteKey deletes key, together with extraOperations, and reports whether it existed.
func (c *Client) deleteKey(ctx context.Context, key string, extraOperations ...clientv3.Op) (bool, error) {
	var createRevision int64
	_, err := c.update(ctx, []string{key}, func(current snapshot) ([]clientv3.Op, error) {
		if current[key] == nil || createRevision != 0 && current[key].CreateRevision != createRevision {
			return nil, nil // An earlier attempt was applied, and the key may have been created again since.
		}
		createRevision = current[key].CreateRevision
		return append([]clientv3.Op{clientv3.OpDelete(key)}, extraOperations...), nil
	})
	return createRevision != 0, err
}

// setFlag creates or deletes a key whose presence is its meaning. The reason is stored for operators.
func (c *Client) setFlag(ctx context.Context, key string, isSet bool, reason string) error {
	if !isSet {
		_, err := c.deleteKey(ctx, key)
		return err
	}
	_, err := c.update(ctx, []string{key}, func(current snapshot) ([]clientv3.Op, error) {
		return current.planPut(key, encodeValue(reason)), nil
	})
	return err
}

// SetFull makes the store refuse, or accept again, the writes that make it grow: packs from writers, tenants, keys and
// dashboards. The embedded server sets it from the size of its database.
func (c *Client) SetFull(ctx context.Context, isFull bool) error {
	return c.setFlag(ctx, fullKey, isFull, "the database is over its soft limit")
}

// SetGarbageCollectionSuspended suspends or resumes the deletion of objects. A restore suspends it.
func (c *Client) SetGarbageCollectionSuspended(ctx context.Context, isSuspended bool) error {
	return c.setFlag(ctx, gcSuspendedKey, isSuspended, "suspended by an operator")
}

// listValues decodes every value under prefix, in key order, and returns the revision of the read.
func listValues[Value any](ctx context.Context, c *Client, prefix string, decode func(*mvccpb.KeyValue) (Value, error)) ([]Value, int64, error) {
	var values []Value
	revision, err := c.scanPrefix(ctx, prefix, func(results []*mvccpb.KeyValue) error {
		for _, stored := range results {
			value, err := decode(stored)
			if err != nil {
				return err
			}
			values = append(values, value)
		}
		return nil
	})
	if err != nil {
		return nil, 0, fmt.Errorf("list %s: %w", prefix, err)
	}
	return values, revision, nil
}
