package etcdclient

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// CheckNotRolledBack halts the store and returns ErrRolledBack if its revision is below one that this process has seen.
// While it cannot read the revision, it waits.
func (c *Client) CheckNotRolledBack(ctx context.Context, seenRevision int64) error {
	revision, err := c.ReadRevision(ctx)
	for backoff := (retry.Backoff{}); err != nil && backoff.Wait(ctx); {
		revision, err = c.ReadRevision(ctx)
	}
	if err != nil || revision >= seenRevision {
		return err
	}
	evidence := fmt.Sprintf("its revision is %d, but a node has seen revision %d", revision, seenRevision)
	if err := c.HaltUnconditionally(ctx, evidence); err != nil {
		c.logger.Error("cannot halt the metadata store", "error", err)
	}
	return fmt.Errorf("%w: %s", metaapi.ErrRolledBack, evidence)
}

// HaltUnconditionally is HaltStore for evidence that no stored value can invalidate.
func (c *Client) HaltUnconditionally(ctx context.Context, evidence string) error {
	return c.HaltStore(ctx, evidence, schema.ChangeLogKey, func(*mvccpb.KeyValue) (bool, error) { return true, nil })
}

// HaltStore marks the store as rolled back, if confirm accepts the value of key. It does nothing while a restore is unfinished:
// an operator may repeat that from an older file. Only a restore removes the mark.
func (c *Client) HaltStore(ctx context.Context, evidence, key string, confirm func(*mvccpb.KeyValue) (bool, error)) error {
	if failpoint.IsSet("disable/rejoin-gate") { // The tests of the checker need the loss to show in query results.
		return nil
	}
	_, err := c.UpdateKeys(ctx, []string{schema.HaltedKey, schema.RestoreKey, key}, func(current ReadSet) ([]clientv3.Op, error) {
		if isConfirmed, err := confirm(current[key]); err != nil || !isConfirmed || current[schema.HaltedKey] != nil || current[schema.RestoreKey] != nil {
			return nil, err
		}
		c.logger.Error("halting the cluster: the metadata store was rolled back", "evidence", evidence)
		return []clientv3.Op{clientv3.OpPut(schema.HaltedKey, schema.EncodeValue(evidence)), clientv3.OpPut(schema.GCSuspendedKey, schema.EncodeValue("suspended by a rollback"))}, nil
	})
	return err
}
