package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/retry"
)

// HaltOnLogEvidence halts the store because the change log has changes that the store has lost. The evidence is void, and the
// result is ErrConflict, if the log's state has changed since status was read.
func (c *Client) HaltOnLogEvidence(ctx context.Context, status LogStatus, evidence string) error {
	return c.haltStore(ctx, evidence, func(current readSet) error {
		return checkRevision(changeLogKey, current[changeLogKey], status.stateRevision)
	})
}

// checkNotRolledBack halts the store and returns ErrRolledBack if its revision is below one that this process has seen.
// While it cannot read the revision, it waits.
func (c *Client) checkNotRolledBack(ctx context.Context, seenRevision int64) error {
	revision, err := c.ReadRevision(ctx)
	for backoff := (retry.Backoff{}); err != nil && backoff.Wait(ctx); {
		revision, err = c.ReadRevision(ctx)
	}
	if err != nil || revision >= seenRevision {
		return err
	}
	evidence := fmt.Sprintf("its revision is %d, but a node has seen revision %d", revision, seenRevision)
	if err := c.haltStore(ctx, evidence, func(readSet) error { return nil }); err != nil {
		c.logger.Error("cannot halt the metadata store", "error", err)
	}
	return fmt.Errorf("%w: %s", ErrRolledBack, evidence)
}

// haltStore marks the store as rolled back, unless check fails or a restore is unfinished: an operator may repeat that from an
// older file. Only a restore removes the mark.
func (c *Client) haltStore(ctx context.Context, evidence string, check func(readSet) error) error {
	if failpoint.IsSet("disable/rejoin-gate") { // The tests of the checker need the loss to show in query results.
		return nil
	}
	_, err := c.updateKeys(ctx, []string{haltedKey, restoreKey, changeLogKey}, func(current readSet) ([]clientv3.Op, error) {
		if err := check(current); err != nil || current[haltedKey] != nil || current[restoreKey] != nil {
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
