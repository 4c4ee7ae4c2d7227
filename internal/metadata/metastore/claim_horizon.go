package metastore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// The record is specified in docs/formats/claim.md.
const claimHorizonKey = schema.RecordPrefix + "claim-horizon"

// ClaimHorizon says which claims may be missing from the claim logs, so that writers must search the stored files. In the zero
// value none is.
//
// Invariant: it is stored before the trim that it describes. A writer reads it after its claims, so it covers every claim that those missed.
type ClaimHorizon struct {
	// ExpiredUntil is the controller's GetWallTime when the newest expired claims were logged.
	ExpiredUntil time.Time `json:"expired_until"`
	// Window is the deduplication window.
	Window time.Duration `json:"window"`
	// IsInitial means that no claim of a stored request ID has expired yet. ExpiredUntil then only excludes old losses.
	IsInitial bool `json:"initial,omitempty"`
	// SkippedPartitions had no quorum while claims expired, so any of their records can be a copy of a request without a claim. Each has the
	// ExpiredUntil of the last expiry that waited for it.
	SkippedPartitions map[uint32]time.Time `json:"skipped_partitions,omitempty"`
	// CommitRevision is 0, or like ExpiryRevision but about one window earlier. The replay of a quarantined record that has
	// taken minutes can be after it, until the next horizon.
	CommitRevision int64 `json:"commit_revision,omitempty"`
	// ExpiryRevision follows the commits of all records whose claims have expired.
	ExpiryRevision int64 `json:"-"`
	// LossRevision follows the commits of all records whose claims are lost or ambiguous. It is 0 once those claims would have expired.
	LossRevision int64 `json:"-"`
	// DeletionRevision is that of the last deletion of any tenant's events. A view that includes it says whose events may be deleted.
	DeletionRevision int64 `json:"-"`
	// RedactionKeyRevision is that of the last change of [clusterview.View.RedactionKey].
	RedactionKeyRevision int64 `json:"-"`
}

// MayHaveExpired reports whether the claim of a request that was first sent at sentTime, in Unix nanoseconds, may have expired.
// The sender's clock may be ahead of the controller's by half of the window.
func (h ClaimHorizon) MayHaveExpired(sentTime int64) bool {
	return h.ExpiryRevision > 0 && sentTime <= h.GetLastExpiredTime()
}

// GetLastExpiredTime returns the latest argument for which MayHaveExpired is true. REQUIRES: h.ExpiryRevision > 0.
func (h ClaimHorizon) GetLastExpiredTime() int64 {
	return int64(h.ExpiredUntil.Add(h.Window/2 - 1).Sub(time.Unix(0, 0))) // Unlike UnixNano, Sub saturates.
}

// GetLastCurrentTime returns the latest time, in Unix nanoseconds, that a sender whose clock is as far ahead as MayHaveExpired allows
// can have read by receiptTime.
func (h ClaimHorizon) GetLastCurrentTime(receiptTime int64) int64 {
	return receiptTime + int64(h.Window/2)
}

// GetEarliestReceipt returns a time, in Unix nanoseconds, before which no copy without a claim was received that a request in
// partition with sentTime repeats. The margin of a window covers the sender's clock, and an earlier attempt that sentTime does not show.
func (h ClaimHorizon) GetEarliestReceipt(partition uint32, sentTime int64) int64 {
	if h.ExpiredUntil.IsZero() {
		return math.MinInt64
	}
	if h.LossRevision > 0 { // An outage does not use up the window, so the lost claims can be older than one.
		sentTime = min(sentTime, h.ExpiredUntil.UnixNano())
	}
	if waitedUntil, isSkipped := h.SkippedPartitions[partition]; isSkipped {
		sentTime = min(sentTime, waitedUntil.UnixNano())
	}
	return max(sentTime, math.MinInt64+int64(h.Window)) - int64(h.Window)
}

// GetSharedWindow returns the inclusive receipt times, in Unix nanoseconds, of the copies whose claims a record in partition with receiptTime
// would have met if none were lost or had expired without it. An event ID that recurs outside of them belongs to another event.
func (h ClaimHorizon) GetSharedWindow(partition uint32, receiptTime int64) (minTime, maxTime int64) {
	if h.ExpiredUntil.IsZero() {
		return math.MinInt64, math.MaxInt64
	}
	waitedUntil, isSkipped := h.SkippedPartitions[partition]
	if !isSkipped {
		waitedUntil = h.ExpiredUntil
	}
	if receiptTime < waitedUntil.UnixNano() { // No expiry has waited for it: it was in quarantine, or in a suspended gateway.
		return receiptTime - int64(h.Window), receiptTime + int64(h.Window)
	}
	return min(receiptTime-int64(h.Window), waitedUntil.UnixNano()), math.MaxInt64
}

// PutClaimHorizon stores the horizon of claims that are about to be trimmed.
func (l *Leadership) PutClaimHorizon(ctx context.Context, expiredUntil time.Time, commitRevision int64, window time.Duration, skippedPartitions ...uint32) error {
	_, err := l.updateKeys(ctx, []string{claimHorizonKey}, func(current etcdclient.ReadSet) (_ []clientv3.Op, err error) {
		previous := ClaimHorizon{ExpiredUntil: expiredUntil.Add(-window)}
		if stored := current[claimHorizonKey]; stored != nil {
			if previous, err = schema.DecodeValue[ClaimHorizon](stored); err != nil {
				return nil, err
			}
		}
		horizon := ClaimHorizon{ExpiredUntil: expiredUntil, CommitRevision: commitRevision, Window: window, SkippedPartitions: map[uint32]time.Time{}}
		for _, partition := range skippedPartitions {
			horizon.SkippedPartitions[partition] = cmp.Or(previous.SkippedPartitions[partition], previous.ExpiredUntil)
		}
		return []clientv3.Op{clientv3.OpPut(claimHorizonKey, schema.EncodeValue(horizon))}, nil
	})
	return err
}

// InitializeClaimHorizon stores a horizon unless there is one, so that writers disregard the losses that an earlier release has recorded.
func (l *Leadership) InitializeClaimHorizon(ctx context.Context, now time.Time, window time.Duration) error {
	_, err := l.updateKeys(ctx, []string{claimHorizonKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[claimHorizonKey] != nil {
			return nil, nil
		}
		return current.PlanPut(claimHorizonKey, schema.EncodeValue(ClaimHorizon{ExpiredUntil: now.Add(-window), Window: window, IsInitial: true})), nil
	})
	return err
}

// ReadClaimHorizon returns the current horizon.
func (c PartitionStore) ReadClaimHorizon(ctx context.Context) (horizon ClaimHorizon, err error) {
	response, err := c.etcd.RunTransaction(ctx, nil, []clientv3.Op{
		clientv3.OpGet(claimHorizonKey), clientv3.OpGet(schema.LossesKey), clientv3.OpGet(lastEventDeletionKey), clientv3.OpGet(redactionKeyKey, clientv3.WithKeysOnly()),
	}, nil)
	if err != nil {
		return horizon, fmt.Errorf("read the claim horizon: %w", err)
	}
	if stored := etcdclient.GetFirstResult(response, 0); stored != nil {
		if horizon, err = schema.DecodeValue[ClaimHorizon](stored); err != nil {
			return horizon, err
		}
		if !horizon.IsInitial {
			horizon.ExpiryRevision = stored.ModRevision
		}
	}
	horizon.DeletionRevision = etcdclient.GetFirstResult(response, 2).GetModRevision()
	horizon.RedactionKeyRevision = etcdclient.GetFirstResult(response, 3).GetModRevision()
	storedLosses := etcdclient.GetFirstResult(response, 1)
	losses, err := schema.DecodeLosses(storedLosses)
	// The loss of a data partition counts too: it reuses offsets, so a retry can have the location in the claim of its stored copy.
	if slices.ContainsFunc(losses, func(loss clusterview.Loss) bool { return !loss.Time.Before(horizon.ExpiredUntil) }) {
		horizon.LossRevision = storedLosses.ModRevision
	}
	return horizon, err
}
