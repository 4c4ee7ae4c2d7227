package writer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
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
	// hasTaken reports whether the pipeline holds the intact record at a location, and commits it no later than this cycle.
	hasTaken func(dedupclient.Location) bool
	timeout  time.Duration
	isShared bool
	// isLate and isExclusive are those of a [payload.QueuedPointer].
	isLate, isExclusive bool
	// duplicates counts the copies that are dropped.
	duplicates duplicateCounts
}

// verdict is what a claim means for the copy that made it.
//
// Invariant: a copy is dropped only for a winner whose bytes are in the queue or in a committed pack. The payload of a pointer is
// neither, and can be lost after its claim.
type verdict uint8

const (
	verdictWon verdict = iota
	verdictLost
	// verdictUnknown defers the copy. The winner is in an unavailable partition, or no catalog has said what became of it.
	verdictUnknown
	// verdictPointerUncommitted defers the copy, unless it is the same payload.
	verdictPointerUncommitted
	// verdictPointerUnreadable defers the copy to an exclusive replay, in which it is verdictWon.
	verdictPointerUnreadable
)

func (v verdict) isDeferred() bool { return v >= verdictUnknown }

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
	locations, verdicts, err := w.makeClaims(ctx, scope, append(claims, attemptClaims...))
	if err != nil {
		return nil, err
	}
	traceClaims(records, locations)
	attemptWinners, winners, view := locations[len(claims):], records[:0], w.Views.GetView()
	for _, r := range records {
		if r.err != nil {
			winners = append(winners, r)
			continue
		}
		outcome := verdicts[0]
		if r.isPointer {
			if outcome == verdictPointerUncommitted && attemptWinners[0] == locations[0] {
				outcome = verdictLost
			}
			attemptWinners = attemptWinners[1:]
		}
		if locations, verdicts = locations[1:], verdicts[1:]; outcome.isDeferred() {
			r.deferClaim(outcome)
		}
		if outcome == verdictLost {
			scope.duplicates.Add(r.Tenant, writerclient.DuplicateCount{Requests: 1})
		} else if !view.IsTenantDeleted(r.Tenant) {
			winners = append(winners, r)
		}
	}
	return winners, nil
}

func (r *record) deferClaim(cause verdict) {
	r.err, r.needsExclusiveReplay = errClaimDeferred, cause == verdictPointerUnreadable
}

// makeClaims returns the winner of each claim, without the pointer flag, and its verdict.
func (w *writer) makeClaims(ctx context.Context, scope *claimScope, claims []dedupclient.Claim) ([]dedupclient.Location, []verdict, error) {
	winners, err := w.Claimer.Claim(ctx, claims)
	if err = errors.Join(err, failpoint.Hit("writer/after-claim")); err != nil {
		return nil, nil, err
	}
	verdicts, pointerVerdicts := make([]verdict, len(claims)), map[dedupclient.Location]verdict{}
	var pointerIndexes []int
	for index, flagged := range winners {
		switch winners[index] = flagged.RemovePointerFlag(); {
		case winners[index] == claims[index].Location.RemovePointerFlag():
		case flagged == dedupclient.UnverifiedWinner:
			verdicts[index] = verdictUnknown
		case flagged.HasPointerFlag() && !scope.hasTaken(winners[index]):
			pointerVerdicts[winners[index]], pointerIndexes = verdictLost, append(pointerIndexes, index)
		default:
			verdicts[index] = verdictLost
		}
	}
	if len(pointerIndexes) == 0 {
		return winners, verdicts, nil
	}
	if err := w.inspectPointers(ctx, scope, pointerVerdicts); err != nil {
		return nil, nil, err
	}
	for _, index := range pointerIndexes {
		verdicts[index] = pointerVerdicts[winners[index]]
	}
	return winners, verdicts, nil
}

// inspectPointers replaces the verdictLost of each winning pointer that is not known to be stored.
func (w *writer) inspectPointers(ctx context.Context, scope *claimScope, verdicts map[dedupclient.Location]verdict) error {
	committedOffsets := map[uint32]uint64{}
	for pointer := range verdicts {
		committedOffsets[pointer.Partition] = math.MaxUint64 // A deleted partition was committed to its end.
	}
	partitions := slices.Collect(maps.Keys(committedOffsets))
	ranges, err := w.Partitions.ListClaimedRanges(ctx, partitions...)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		committedOffsets[r.Partition] = r.Committed.Offset
	}
	var committed []dedupclient.Location
	for pointer := range verdicts {
		if pointer.Offset >= committedOffsets[pointer.Partition] {
			verdicts[pointer] = verdictPointerUncommitted
		} else {
			committed = append(committed, pointer)
		}
	}
	if len(committed) == 0 {
		return nil
	}
	// The catalog's snapshot follows those positions, so it has each committed pointer that is quarantined.
	ctx, cancel := context.WithTimeout(ctx, scope.timeout)
	defer cancel()
	quarantined, err := w.Catalog.ListQuarantined(ctx, partitions)
	if err != nil {
		w.logger.Warn("deferring the copies of committed pointers", "pointer_count", len(committed), "error", err)
		for _, pointer := range committed {
			verdicts[pointer] = verdictUnknown
		}
	}
	for _, r := range quarantined {
		pointer := dedupclient.Location{Partition: r.Partition, Offset: r.QueueOffset}
		if _, isWinner := verdicts[pointer]; isWinner && payload.IsUnreadableReason(r.Reason) {
			if verdicts[pointer] = verdictPointerUnreadable; scope.isExclusive {
				verdicts[pointer] = verdictWon
			}
		}
	}
	return nil
}
