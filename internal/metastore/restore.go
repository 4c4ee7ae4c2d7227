package metastore

import (
	"context"
	"errors"
	"fmt"
	"math"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// RestoreRevisionBump is added to the revision of a restored backup. It exceeds two years of 1,000 writes per second, so
// snapshots, incarnations and upload leases that were issued after the backup are not issued again.
const RestoreRevisionBump = 1 << 36

// Restore describes a restore that is not finished.
type Restore struct {
	// Revision is the last revision of the lost store that the restored one has.
	Revision int64 `json:"revision"`
	// HasWholeLog is true if the whole change log was applied, so that no pack holds the only copy of a later commit.
	HasWholeLog bool `json:"whole_log,omitempty"`
}

const restoreSuspensionReason = "suspended by a restore"

// RecoverTenant recreates, with default limits and no keys, a tenant that was created after the restored revision.
// An earlier incarnation is deleted, as it was in the lost store.
func (c *Client) RecoverTenant(ctx context.Context, ref tenant.Ref) error {
	stored, err := c.GetTenant(ctx, ref.ID)
	if err == nil && stored.Incarnation < ref.Incarnation {
		if err := c.DeleteTenant(ctx, ref.ID); err != nil {
			return err
		}
	}
	key := tenantPrefix + ref.ID
	_, err = c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return current.planPut(key, encodeValue(storedTenant{Limits: tenant.Limits{}.WithDefaults(), Incarnation: ref.Incarnation})), nil
		}
		existing, err := decodeTenant(current[key])
		if err == nil && existing.Incarnation != ref.Incarnation {
			err = fmt.Errorf("%w: tenant %s has acknowledged events, but its ID now belongs to %s, which must be deleted first", ErrConflict, ref, existing.Ref())
		}
		return nil, err
	})
	return err
}

// FinishRestore lets the change log start again. If isLossless, it also ends a suspension of garbage collection by the restore.
// queueEnds holds the end offset of each data partition, for [Client.FindCompleteSnapshot].
func (c *Client) FinishRestore(ctx context.Context, isLossless bool, queueEnds map[uint32]uint64) error {
	_, err := c.updateKeys(ctx, []string{restoreKey, gcSuspendedKey}, func(current readSet) (operations []clientv3.Op, err error) {
		if current[restoreKey] == nil {
			return nil, nil
		}
		if isLossless && string(current[gcSuspendedKey].GetValue()) == encodeValue(restoreSuspensionReason) {
			operations = append(operations, clientv3.OpDelete(gcSuspendedKey))
		}
		return append(operations, clientv3.OpDelete(restoreKey), clientv3.OpPut(restoreEndsKey, encodeValue(queueEnds))), nil
	})
	return err
}

// NoCompleteSnapshot is the result of [Client.FindCompleteSnapshot] while there is none. It exceeds every snapshot.
const NoCompleteSnapshot = math.MaxInt64

// FindCompleteSnapshot returns a snapshot that has every record that was in the queue at the last restore, or 0 if there
// never was a restore. Earlier snapshots can lack events that the lost store had made visible.
func (c *Client) FindCompleteSnapshot(ctx context.Context) (int64, error) {
	response, err := c.runTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(restoreKey), clientv3.OpGet(restoreEndsKey)}, nil)
	if err != nil || getFirstResult(response, 0) != nil {
		return NoCompleteSnapshot, err
	}
	stored := getFirstResult(response, 1)
	if stored == nil {
		return 0, nil
	}
	queueEnds, decodeErr := decodeValue[map[uint32]uint64](stored)
	positions, _, err := c.ListPositions(ctx)
	if err := errors.Join(decodeErr, err); err != nil {
		return NoCompleteSnapshot, err
	}
	for partition, position := range positions {
		if position.Offset < queueEnds[partition] {
			return NoCompleteSnapshot, nil
		}
	}
	return c.ReadSnapshot(ctx)
}
