package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// newMemberScanner returns a copy of s for one of the plan's Members, with empty statistics.
func (s *Scanner) newMemberScanner(member *plan.Plan) *Scanner {
	copied := *s
	copied.Plan, copied.ExpectsMatches, copied.Stats = member, true, queryresult.ScanStats{}
	return &copied
}

// SelectMemberRowGroups is SelectRowGroups for a plan with Members. It returns the row groups that any of them needs.
func (s *Scanner) SelectMemberRowGroups(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source) (selected []int) {
	// A member without a filter selects all row groups of its times, so the others need not read token filters.
	for _, member := range slices.SortedStableFunc(slices.Values(s.Plan.Members), func(a, b *plan.Plan) int { return cmp.Compare(len(a.Filter), len(b.Filter)) }) {
		scanner := s.newMemberScanner(member)
		for index := range footer.RowGroups {
			if _, isSelected := slices.BinarySearch(selected, index); !isSelected && scanner.mayHaveRows(source, index, GetTimeRange(&footer.RowGroups[index]), member.TimeRange) {
				selected = append(selected, scanner.SelectRowGroups(ctx, w, footer, source, member.TimeRange)...)
				slices.Sort(selected)
				selected, s.Stats.BytesRead = slices.Compact(selected), s.Stats.BytesRead+scanner.Stats.BytesRead
				break
			}
		}
	}
	return selected
}

// FilterMemberRows is FilterRowGroup for a plan with Members. It reads the columns of all of them in one call, and then passes the
// matching rows of each to visit. What visit allocates in the arenas of w is released after it.
func (s *Scanner) FilterMemberRows(
	ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, index int, visit func(memberIndex int, g *RowGroup, selection []uint32),
) {
	metadata := &footer.RowGroups[index]
	shared, filters := s.openRowGroup(ctx, w, footer, source, index), make([]*rowFilter, len(s.Plan.Members))
	timeReaderCount := 0
	w.WaitWithoutScratch(func() {
		var ranges []segment.Range
		for memberIndex, member := range s.Plan.Members {
			scanner, g := s.newMemberScanner(member), *shared
			if scanner.mayHaveRows(source, index, GetTimeRange(metadata), member.TimeRange) && (s.DisableIndexes || g.indexes.mayMatchAll(member.Filter, index)) {
				filter := scanner.prepareFilter(&g, member.TimeRange)
				if filters[memberIndex], ranges = &filter, append(ranges, filter.ranges...); filter.isCut || filter.isDivided {
					timeReaderCount++
				}
			}
		}
		shared.fetchRanges(ranges)
	})
	var times vector.LoadedField
	if timeReaderCount > 1 {
		// The copy outlasts the decode buffers, which each member reuses.
		times.Selection = vector.IdentityCodes[:metadata.RowCount]
		decoded := shared.LoadVector(eventTime, times.Selection)
		times.Vector = decoded.WithCodes(times.Selection)
		times.Vector.Ints = vector.Gather(w.FrameArena.NewInts(metadata.RowCount), decoded.Ints, decoded.Codes)
		times.Vector.EntryCount, times.Vector.CodeLimit = metadata.RowCount, metadata.RowCount
	}
	mark := w.FrameArena.GetMark()
	for memberIndex, filter := range filters {
		if filter == nil {
			continue
		}
		if w.ReleaseArenasTo(mark); times.Vector != nil {
			w.Fields[batch.TimeName] = times
		}
		filter.group.fetched = slices.Clone(shared.fetched)
		if selection := s.newMemberScanner(s.Plan.Members[memberIndex]).applyFilter(filter); len(selection) > 0 {
			s.Stats.RowsMatched += int64(len(selection))
			visit(memberIndex, filter.group, selection)
		}
	}
}
