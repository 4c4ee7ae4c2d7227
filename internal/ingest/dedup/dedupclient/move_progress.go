package dedupclient

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// MoveProgress lets another controller continue the copy of Source to Target. It is specified in docs/formats/claim.md.
//
// Invariant: while PendingEnds is not empty, no mover seals a source of Target, or appends a claim that follows PendingEnds[0].
// So Target has only copies of the claims before that position, however often they were appended.
type MoveProgress struct {
	Source uint32 `json:"source"`
	Target uint32 `json:"target"`
	// CopiedEnds has the ticks of expiry that the copy has passed, and PendingEnds the end of Source at each other one. Both ascend.
	CopiedEnds  []CopiedEnd      `json:"copied_ends,omitempty"`
	PendingEnds []queue.Position `json:"pending_ends,omitempty"`
	// RedundantEnds has, for each earlier target of Source, the position up to which it has only claims of Source.
	RedundantEnds map[uint32]queue.Position `json:"redundant_ends,omitempty"`
}

// CopiedEnd is a pair of positions that follow the same claims.
type CopiedEnd struct {
	Source queue.Position `json:"source"`
	Target queue.Position `json:"target"`
}

func (p MoveProgress) getLastCopiedEnd() CopiedEnd {
	if len(p.CopiedEnds) == 0 {
		return CopiedEnd{}
	}
	return p.CopiedEnds[len(p.CopiedEnds)-1]
}

// planCopy sets the progress of c and the position at which it starts. A second copy of a claim would expire later than the first.
func (m *LogMover) planCopy(ctx context.Context, c *logCopier, source clusterview.Partition, isAbandoned bool) error {
	stored, err := m.Expiry.LoadMoveProgress(ctx, source.ClaimShard)
	if err != nil {
		return err
	}
	progress, start := stored, stored.getLastCopiedEnd().Source
	if c.hasUncountedAppends = stored.Source == c.source && stored.Target == c.target; !c.hasUncountedAppends {
		if progress, err = m.newProgress(ctx, stored, c.source, c.target); err != nil {
			return err
		}
		if start = (queue.Position{}); stored.Target == c.target {
			start = stored.RedundantEnds[c.source]
		}
	}
	// After a rollback, target lacks copied claims, or younger claims of source reuse the offsets of the ticks.
	isValid, err := m.hasPosition(ctx, clusterview.Partition{ID: c.target}, progress.getLastCopiedEnd().Target, false)
	if isValid {
		isValid, err = m.hasPosition(ctx, source, start, isAbandoned)
	}
	if count := len(progress.PendingEnds); isValid && count > 0 {
		isValid, err = m.hasPosition(ctx, source, progress.PendingEnds[count-1], isAbandoned)
	}
	if err != nil {
		return err
	}
	needsStore := len(progress.PendingEnds) > 0
	if !isValid {
		progress, start = MoveProgress{Source: c.source, Target: c.target}, queue.Position{}
	}
	c.progress, c.copied, c.copiedOffset = progress, start, start.Offset
	if !needsStore {
		return nil
	}
	return c.storeProgress(ctx, progress)
}

// newProgress returns no PendingEnds unless target is empty.
func (m *LogMover) newProgress(ctx context.Context, previous MoveProgress, source, target uint32) (MoveProgress, error) {
	progress := MoveProgress{Source: source, Target: target}
	if previous.Source == source {
		progress.RedundantEnds = map[uint32]queue.Position{previous.Target: previous.getLastCopiedEnd().Target}
		maps.Copy(progress.RedundantEnds, previous.RedundantEnds)
	}
	status, err := readStatus(ctx, m.Queue, target)
	if err != nil || status.End.Offset > 0 {
		return progress, err
	}
	tickEnds, err := m.Expiry.ListTickEnds(ctx, source)
	progress.PendingEnds = slices.Compact(tickEnds)
	return progress, err
}

// hasPosition reports whether partition continues position, or is trimmed past it.
func (m *LogMover) hasPosition(ctx context.Context, partition clusterview.Partition, position queue.Position, isAbandoned bool) (bool, error) {
	if position.Offset == 0 {
		return true, nil
	}
	if isAbandoned {
		_, err := m.readFromAnyMember(ctx, partition, position.Offset, clusterview.Position(position))
		return err == nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch err := queue.CheckPosition(ctx, m.Queue, partition.ID, position); {
	case err == nil, errors.Is(err, queue.ErrTrimmed):
		return true, nil
	case errors.Is(err, queue.ErrDiverged), errors.Is(err, queue.ErrDeleted):
		return false, nil
	default:
		return false, err
	}
}
