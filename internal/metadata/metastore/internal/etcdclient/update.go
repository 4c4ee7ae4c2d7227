package etcdclient

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// ReadSet is a set of keys read at one revision. A key that does not exist maps to nil.
type ReadSet map[string]*mvccpb.KeyValue

// UpdateKeys is an optimistic transaction: it reads keys, passes them to plan, and applies the operations that plan returns
// if none of the keys has changed. Otherwise it starts again. It returns the revision of the write, or of the read if
// plan returned no operation.
//
// An attempt that timed out can be applied nevertheless, so plan must recognize its own earlier result.
//
// Invariant: a delayed transaction is never applied after a later one on the same keys, provided that it writes a key
// that it read. A present key is compared by revision. An absent key may have been created and deleted meanwhile, so
// the deletion marker is compared as well.
func (c *Client) UpdateKeys(ctx context.Context, keys []string, plan func(current ReadSet) ([]clientv3.Op, error)) (int64, error) {
	return c.updateKeys(ctx, keys, plan, func(ctx context.Context, keys ...string) (*clientv3.TxnResponse, error) {
		return c.RunTransaction(ctx, nil, buildReads(keys), nil)
	})
}

// UpdateSmallKeys is UpdateKeys for frequent updates of small values. It reads them with ReadBatched.
func (c *Client) UpdateSmallKeys(ctx context.Context, keys []string, plan func(current ReadSet) ([]clientv3.Op, error)) (int64, error) {
	return c.updateKeys(ctx, keys, plan, c.ReadBatched)
}

func buildReads(keys []string) []clientv3.Op {
	reads := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		reads[index] = clientv3.OpGet(key)
	}
	return reads
}

func (c *Client) updateKeys(
	ctx context.Context, keys []string, plan func(ReadSet) ([]clientv3.Op, error), readKeys func(context.Context, ...string) (*clientv3.TxnResponse, error),
) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	response, err := readKeys(ctx, keys...)
	var delay retry.Backoff
	for conflictCount := 0; err == nil; conflictCount++ {
		current, comparisons := buildReadSet(keys, response)
		operations, planError := plan(current)
		if planError != nil || len(operations) == 0 {
			return response.Header.Revision, planError
		}
		for _, operation := range operations {
			if operation.IsDelete() {
				operations = append(operations, clientv3.OpPut(schema.DeletionMarkerKey, schema.EncodeBytes(nil)))
				break
			}
		}
		response, err = c.RunTransaction(ctx, comparisons, operations, buildReads(keys))
		if err == nil && response.Succeeded {
			return response.Header.Revision, nil
		}
		if err == nil && conflictCount >= conflictsBeforeBackoff {
			delay.Wait(ctx)
			response, err = readKeys(ctx, keys...)
		}
	}
	return 0, err
}

// conflictsBeforeBackoff is the number of conflicts that UpdateKeys retries at once.
const conflictsBeforeBackoff = 3

// buildReadSet returns the results of reading keys, and the comparisons that hold while they are current.
func buildReadSet(keys []string, response *clientv3.TxnResponse) (ReadSet, []clientv3.Cmp) {
	current := make(ReadSet, len(keys))
	comparisons := make([]clientv3.Cmp, 0, len(keys)+1)
	hasAbsentKey := false
	for index, key := range keys {
		current[key] = GetFirstResult(response, index)
		hasAbsentKey = hasAbsentKey || current[key] == nil && key != schema.FullKey
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(key), "=", current[key].GetModRevision()))
	}
	if hasAbsentKey {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(schema.DeletionMarkerKey), "<", response.Header.Revision+1))
	}
	return current, comparisons
}

// PlanPut returns the operation that stores value, or none if key already has it.
func (s ReadSet) PlanPut(key, value string) []clientv3.Op {
	if string(s[key].GetValue()) == value {
		return nil
	}
	return []clientv3.Op{clientv3.OpPut(key, value)}
}

// CheckSpace returns ErrFull if the store is over its soft limit. REQUIRES: s includes schema.FullKey.
func (s ReadSet) CheckSpace() error {
	if s[schema.FullKey] != nil {
		return metaapi.ErrFull
	}
	return nil
}

// DeleteKey deletes key, together with extraOperations, and reports whether it existed.
func (c *Client) DeleteKey(ctx context.Context, key string, extraOperations ...clientv3.Op) (bool, error) {
	return c.DeleteKeyIf(ctx, key, func(*mvccpb.KeyValue) (bool, error) { return true, nil }, extraOperations...)
}

// DeleteKeyIf is DeleteKey, but treats a value for which isMatch is false as missing.
func (c *Client) DeleteKeyIf(ctx context.Context, key string, isMatch func(*mvccpb.KeyValue) (bool, error), extraOperations ...clientv3.Op) (bool, error) {
	var createRevision int64
	_, err := c.UpdateKeys(ctx, []string{key}, func(current ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil || createRevision != 0 && current[key].CreateRevision != createRevision {
			return nil, nil // An earlier attempt was applied, and the key may have been created again since.
		}
		if matches, err := isMatch(current[key]); err != nil || !matches {
			return nil, err
		}
		createRevision = current[key].CreateRevision
		return append([]clientv3.Op{clientv3.OpDelete(key)}, extraOperations...), nil
	})
	return createRevision != 0, err
}

// GetModRevision returns the revision of the last write of key, or 0 if it does not exist.
func (c *Client) GetModRevision(ctx context.Context, key string) (int64, error) {
	response, err := c.ReadKeys(ctx, key, clientv3.WithKeysOnly())
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return response.Kvs[0].ModRevision, nil
}

// CheckRevision returns ErrConflict unless stored has the expected modification revision, which is 0 for a missing key.
func CheckRevision(key string, stored *mvccpb.KeyValue, expected int64) error {
	if stored.GetModRevision() != expected {
		return fmt.Errorf("%w: %s has revision %d, expected %d", metaapi.ErrConflict, key, stored.GetModRevision(), expected)
	}
	return nil
}

// SetFlag creates or deletes a key whose presence is its meaning. The reason is stored for operators.
func (c *Client) SetFlag(ctx context.Context, key string, isSet bool, reason string) error {
	if !isSet {
		_, err := c.DeleteKey(ctx, key)
		return err
	}
	_, err := c.UpdateKeys(ctx, []string{key}, func(current ReadSet) ([]clientv3.Op, error) {
		return current.PlanPut(key, schema.EncodeValue(reason)), nil
	})
	return err
}
