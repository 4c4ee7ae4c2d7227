package dedupclient

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// markerLocation is the location in the claim that marks a pointer as unreadable. No partition has its ID.
var markerLocation = Location{Partition: math.MaxUint32, Offset: 1}

type replayKey struct{}

// WithPointerReplay returns the context for the claims of records whose own locations may be marked: quarantined pointers, and any
// record after a restore, which can undo the commit of a quarantine.
func WithPointerReplay(ctx context.Context) context.Context {
	return context.WithValue(ctx, replayKey{}, true)
}

type cycleKey struct{}

// Cycle is what [PointerClaimer] needs to claim a writer's uncommitted records.
type Cycle struct {
	// IsUnreadable is the set of the pointers that the pipeline could not read. Until such a winner is marked, it is [UnverifiedWinner].
	IsUnreadable map[Location]bool
	// CheckOwnership returns an error if a partition had another owner before the call. That one may have dropped a copy before its
	// winner was marked, and the copy must then not win a derived ID.
	CheckOwnership func(context.Context) error
}

// WithCycle returns the context for the claims of cycle.
func WithCycle(ctx context.Context, cycle Cycle) context.Context {
	return context.WithValue(ctx, cycleKey{}, cycle)
}

// MarkUnreadable makes the claims of pointers suppress no other copy. See [PointerClaimer].
//
// REQUIRES: each location is committed as a quarantined pointer. Only its replay can then store it, or a writer after a restore.
func MarkUnreadable(ctx context.Context, claimer Claimer, locations []Location) error {
	if len(locations) == 0 {
		return nil
	}
	_, err := claimer.Claim(ctx, buildMarkerClaims(locations, markerLocation))
	return err
}

func buildMarkerClaims(pointers []Location, claimant Location) []Claim {
	claims := make([]Claim, len(pointers))
	for index, pointer := range pointers {
		name := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte("unreadable"), pointer.Partition), pointer.Offset)
		hash := sha256.Sum256(name)
		claims[index] = Claim{RequestID: [16]byte(hash[:]), Location: claimant}
	}
	return claims
}

// PointerClaimer keeps a pointer that became unreadable after its claim from suppressing the other copies. If a winner is marked by
// [MarkUnreadable], all copies compete again under a derived ID, and so does the pointer's replay. A location that wins a second time
// is final, since it was readable after it was marked.
type PointerClaimer struct {
	Claimer Claimer
	// Finder logs no claim. It is from [NewLookupClient].
	Finder Claimer
}

// Claim implements [Claimer].
func (c PointerClaimer) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	return c.findReadableWinners(ctx, claims, nil)
}

// findReadableWinners takes the marked winners of each claim's earlier IDs in previousWinners, which is nil for the original IDs.
func (c PointerClaimer) findReadableWinners(ctx context.Context, claims []Claim, previousWinners [][]Location) ([]Location, error) {
	winners, err := c.Claimer.Claim(ctx, claims)
	if err != nil {
		return nil, err
	}
	isMarked, err := c.findMarkedWinners(ctx, claims, winners)
	cycle, isCycle := ctx.Value(cycleKey{}).(Cycle)
	if err != nil || len(isMarked)+len(cycle.IsUnreadable) == 0 {
		return winners, err
	}
	var indexes []int
	var repeated []Claim
	var markedWinners [][]Location
	for index, winner := range winners {
		var previous []Location
		if previousWinners != nil {
			previous = previousWinners[index]
		}
		if isMarked[winner] && !slices.Contains(previous, winner) {
			hash := sha256.Sum256(append([]byte("resent"), claims[index].RequestID[:]...))
			repeated = append(repeated, Claim{RequestID: [16]byte(hash[:]), Location: claims[index].Location})
			indexes, markedWinners = append(indexes, index), append(markedWinners, append(previous, winner))
		} else if cycle.IsUnreadable[winner] && !isMarked[winner] {
			winners[index] = UnverifiedWinner
		}
	}
	if len(repeated) == 0 {
		return winners, nil
	}
	if isCycle {
		if err := cycle.CheckOwnership(ctx); err != nil {
			return nil, err
		}
	}
	successors, err := c.findReadableWinners(ctx, repeated, markedWinners)
	if err != nil {
		return nil, err
	}
	for position, index := range indexes {
		winners[index] = successors[position]
	}
	return winners, nil
}

// findMarkedWinners returns the set of the marked winners. Outside a replay, it makes no call unless a claim has lost.
func (c PointerClaimer) findMarkedWinners(ctx context.Context, claims []Claim, winners []Location) (map[Location]bool, error) {
	isReplay := ctx.Value(replayKey{}) != nil
	var candidates []Location
	isCandidate := map[Location]bool{}
	for index, winner := range winners {
		if (isReplay || winner != claims[index].Location) && winner != UnverifiedWinner && !isCandidate[winner] {
			candidates, isCandidate[winner] = append(candidates, winner), true
		}
	}
	if len(candidates) == 0 {
		return nil, nil
	}
	markers, err := c.Finder.Claim(ctx, buildMarkerClaims(candidates, UnverifiedWinner))
	if err != nil {
		return nil, fmt.Errorf("look up the markers of unreadable pointers: %w", err)
	}
	isMarked := map[Location]bool{}
	for index, marker := range markers {
		if marker == markerLocation {
			isMarked[candidates[index]] = true
		}
	}
	return isMarked, nil
}
