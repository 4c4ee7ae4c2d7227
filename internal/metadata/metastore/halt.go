package metastore

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// HaltOnLogEvidence halts the store because the change log has changes that the store has lost. The evidence is void, and the
// result is ErrConflict, if the log's state has changed since status was read.
func (c RecoveryStore) HaltOnLogEvidence(ctx context.Context, status LogStatus, evidence string) error {
	return c.haltStore(ctx, evidence, changeLogKey, func(stored *mvccpb.KeyValue) (bool, error) {
		return true, checkRevision(changeLogKey, stored, status.stateRevision)
	})
}

// HaltIfTrimmedPastCommit halts the store if the partition is not committed up to trimmedOffset, which the queue reported before the call.
func (c PartitionStore) HaltIfTrimmedPastCommit(ctx context.Context, partition uint32, trimmedOffset uint64) error {
	key := formatPartitionKey(positionPrefix, partition)
	evidence := fmt.Sprintf("queue partition %d is trimmed up to offset %d, but the store has no commit of those records", partition, trimmedOffset)
	return c.haltStore(ctx, evidence, key, func(stored *mvccpb.KeyValue) (bool, error) {
		if stored == nil {
			return false, nil
		}
		committed, err := decodePosition(stored)
		return committed.Offset < trimmedOffset, err
	})
}

// checkNotRolledBack halts the store and returns ErrRolledBack if its revision is below one that this process has seen.
// While it cannot read the revision, it waits.
func (c *connection) checkNotRolledBack(ctx context.Context, seenRevision int64) error {
	revision, err := c.ReadRevision(ctx)
	for backoff := (retry.Backoff{}); err != nil && backoff.Wait(ctx); {
		revision, err = c.ReadRevision(ctx)
	}
	if err != nil || revision >= seenRevision {
		return err
	}
	evidence := fmt.Sprintf("its revision is %d, but a node has seen revision %d", revision, seenRevision)
	if err := c.haltUnconditionally(ctx, evidence); err != nil {
		c.logger.Error("cannot halt the metadata store", "error", err)
	}
	return fmt.Errorf("%w: %s", ErrRolledBack, evidence)
}

func (c *connection) haltUnconditionally(ctx context.Context, evidence string) error {
	return c.haltStore(ctx, evidence, changeLogKey, func(*mvccpb.KeyValue) (bool, error) { return true, nil })
}

// haltStore marks the store as rolled back, if confirm accepts the value of key. It does nothing while a restore is unfinished:
// an operator may repeat that from an older file. Only a restore removes the mark.
func (c *connection) haltStore(ctx context.Context, evidence, key string, confirm func(*mvccpb.KeyValue) (bool, error)) error {
	if failpoint.IsSet("disable/rejoin-gate") { // The tests of the checker need the loss to show in query results.
		return nil
	}
	_, err := c.updateKeys(ctx, []string{haltedKey, restoreKey, key}, func(current readSet) ([]clientv3.Op, error) {
		if isConfirmed, err := confirm(current[key]); err != nil || !isConfirmed || current[haltedKey] != nil || current[restoreKey] != nil {
			return nil, err
		}
		c.logger.Error("halting the cluster: the metadata store was rolled back", "evidence", evidence)
		return []clientv3.Op{clientv3.OpPut(haltedKey, encodeValue(evidence)), clientv3.OpPut(gcSuspendedKey, encodeValue("suspended by a rollback"))}, nil
	})
	return err
}

// CheckNotHalted returns ErrRolledBack with its evidence if the store is halted.
func (v *View) CheckNotHalted() error {
	if v.RollbackEvidence == "" {
		return nil
	}
	failure := *ErrRolledBack
	failure.Message += ": " + v.RollbackEvidence
	return &failure
}
