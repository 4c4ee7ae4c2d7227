package writer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// These bound a cycle's wait for a catalog or a lookup. The first is the most that one tenant can delay the others by. The second is
// below the time after which the controller moves a stalled partition.
const (
	sharedTimeout   = 500 * time.Millisecond
	overflowTimeout = 4 * time.Second
)

var errClaimDeferred = errors.New(packmeta.ReasonClaimDeferred)

// claimScope is the situation in which records are claimed: one cycle of a pipeline, or a replay of quarantined records.
type claimScope struct {
	dedupclient.Scope
	timeout  time.Duration
	isShared bool
	// isLate is that of a [payload.QueuedPointer].
	isLate bool
	// duplicates counts the copies that are dropped.
	duplicates duplicateCounts
}

// newClaim returns the claim of r for a request ID or an event key.
func (r *record) newClaim(id [16]byte) dedupclient.Claim {
	if r.isPointer {
		return dedupclient.Claim{RequestID: id, Location: r.location.AddPointerFlag()}
	}
	return dedupclient.Claim{RequestID: id, Location: r.location}
}

// computeAttemptID returns an ID that only the hedged appends of one payload share. It is specified in docs/formats/claim.md.
func (r *record) computeAttemptID() [16]byte {
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64(append([]byte("attempt"), r.RequestID[:]...), uint64(r.ReceiptTime)))
	return [16]byte(hash[:])
}

// recoverTenant sets the tenant of a record whose header is unreadable, if it still has both the ID and the incarnation of one in view.
// A quarantined record without a tenant may be any tenant's, so that no tenant's events are known to be complete.
func (r *record) recoverTenant(view *clusterview.View) {
	if r.Tenant.IsZero() {
		named := batch.ReadUnverifiedTenant(r.payload)
		if owner, exists := view.GetTenant(named.ID); exists && owner.Ref() == named {
			r.Tenant = named
		}
	}
}

// selectWinners drops the copies that lose their claim and the records of deleted tenants.
// It keeps the records whose header is unreadable or whose claim is deferred: they are claimed when they are replayed.
func (w *writer) selectWinners(ctx context.Context, scope *claimScope, records []record) (winners []record, err error) {
	if failpoint.IsSet("disable/claims") {
		return records, nil
	}
	view := w.Views.GetView()
	claims := make([]dedupclient.Claim, 0, len(records))
	var attemptClaims []dedupclient.Claim
	for index := range records {
		if r := &records[index]; r.err == nil {
			// A writer of the previous release would take a flagged location for another copy.
			if r.isPointer = r.isPointer && view.GetClusterVersion() >= release.ClusterVersion3; r.isPointer {
				attemptClaims = append(attemptClaims, dedupclient.Claim{RequestID: r.computeAttemptID(), Location: r.location})
			}
			claims = append(claims, r.newClaim(r.RequestID))
		}
	}
	if err := failpoint.Hit("writer/before-claim"); err != nil {
		return nil, err
	}
	outcome, err := w.resolveClaims(ctx, scope, append(claims, attemptClaims...))
	if err != nil {
		return nil, err
	}
	locations, verdicts := outcome.Winners, outcome.Verdicts
	traceClaims(records, locations)
	attemptWinners, winners, view := locations[len(claims):], records[:0], w.Views.GetView()
	for _, r := range records {
		if r.err != nil {
			r.recoverTenant(view)
			winners = append(winners, r)
			continue
		}
		verdict := verdicts[0]
		if r.isPointer {
			if verdict == dedupclient.VerdictPointerUncommitted && attemptWinners[0] == locations[0] {
				verdict = dedupclient.VerdictLost
			}
			attemptWinners = attemptWinners[1:]
		}
		if locations, verdicts = locations[1:], verdicts[1:]; verdict.IsDeferred() {
			r.deferClaim(verdict)
		}
		if verdict == dedupclient.VerdictLost {
			scope.duplicates.Add(r.Tenant, writerclient.DuplicateCount{Requests: 1})
		} else if !view.IsTenantDeleted(r.Tenant) {
			winners = append(winners, r)
		}
	}
	return winners, nil
}

func (r *record) deferClaim(cause dedupclient.Verdict) {
	r.err, r.needsExclusiveReplay = errClaimDeferred, cause == dedupclient.VerdictPointerUnreadable
}

// resolveClaims logs claims, and decides them.
func (w *writer) resolveClaims(ctx context.Context, scope *claimScope, claims []dedupclient.Claim) (dedupclient.Outcome, error) {
	resolver := dedupclient.Resolver{Claimer: w.Claimer, Views: w.Views, Store: w.Partitions, Queue: w.Queue, Outages: w.outages}
	resolver.ListUnreadable = func(ctx context.Context, partitions []uint32) (map[dedupclient.Location]bool, bool) {
		ctx, cancel := context.WithTimeout(ctx, scope.timeout)
		defer cancel()
		return w.listUnreadablePointers(ctx, partitions)
	}
	outcome, err := resolver.Resolve(ctx, scope.Scope, claims)
	return outcome, errors.Join(err, failpoint.Hit("writer/after-claim"))
}

func (w *writer) listUnreadablePointers(ctx context.Context, partitions []uint32) (unreadable map[dedupclient.Location]bool, isListed bool) {
	quarantined, err := w.Catalog.ListQuarantined(ctx, partitions)
	if err != nil {
		w.logger.Warn("deferring the copies of committed pointers", "partitions", partitions, "error", err)
		return nil, false
	}
	unreadable = map[dedupclient.Location]bool{}
	for _, r := range quarantined {
		if payload.IsUnreadableReason(r.Reason) {
			unreadable[dedupclient.Location{Partition: r.Partition, Offset: r.QueueOffset}] = true
		}
	}
	return unreadable, true
}
