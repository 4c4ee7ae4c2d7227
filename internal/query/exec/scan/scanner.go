// Package scan reads segment files for a plan: it prunes row groups by their indexes, fetches and decodes columns, filters rows
// and renders events.
package scan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// maxEagerFetchSize, plus half the size of the filter's columns, is the size up to which the columns needed after the filter
// are fetched with those: less than a second round trip would take to transfer.
const maxEagerFetchSize = 512 << 10

// minOrderedFilterRows is the size of a row group below which ordering the conjuncts costs more than it can save.
const minOrderedFilterRows = 4096

// Scanner finds the row groups and the rows that satisfy the filter of a plan.
type Scanner struct {
	Plan *plan.Plan
	// DisableIndexes turns off pruning and the search of encoded chunks.
	DisableIndexes bool
	// ExpectsMatches fetches the outputs of a row group with the columns of its filter, whatever their size.
	ExpectsMatches bool
	// Deletions, if not nil, finds the rows that no filter may select.
	Deletions *DeletionMatcher
	Stats     queryresult.ScanStats
	// skippedRows takes the place of Deletions in the scanner of a deletion.
	skippedRows batch.RowSet
}

// FilterRowGroup opens the row group with the given index, and returns its rows that are within needed and satisfy the filter.
// Both are valid until the arenas of w are released.
func (s *Scanner) FilterRowGroup(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, index int, needed plan.TimeRange) (*RowGroup, []uint32) {
	g := s.openRowGroup(ctx, w, footer, source, index)
	var filter rowFilter
	w.WaitWithoutScratch(func() {
		filter = s.prepareFilter(g, needed)
		g.fetchRanges(filter.ranges)
	})
	selection := s.applyFilter(&filter)
	s.Stats.RowsMatched += int64(len(selection))
	return g, selection
}

// openRowGroup counts the row group with the given index as scanned. It may release the arenas of w.
func (s *Scanner) openRowGroup(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source Source, index int) *RowGroup {
	s.Stats.RowGroupsScanned++
	s.Stats.RowsScanned += int64(footer.RowGroups[index].RowCount)
	g := &RowGroup{Workspace: w, ctx: ctx, source: source, stats: &s.Stats, footer: footer, index: index, indexes: pruner{Workspace: w, footer: footer, source: source}}
	if g.hiddenRows = s.skippedRows; s.Deletions != nil {
		g.hiddenRows = s.Deletions.FindRows(ctx, w, footer, source, index, &s.Stats)
	}
	return g
}

// rowFilter is the filter of a plan in one row group.
type rowFilter struct {
	group      *RowGroup
	needed     plan.TimeRange
	predicates []*plan.Expression
	// isCut is set if the row group has times outside needed, and isDivided if it has times in several cells.
	isCut, isDivided bool
	// ranges must be fetched before applyFilter.
	ranges []segment.Range
}

// prepareFilter may read token filters. REQUIRES: called inside WaitWithoutScratch.
func (s *Scanner) prepareFilter(g *RowGroup, needed plan.TimeRange) rowFilter {
	bounds := GetTimeRange(g.getMetadata())
	filter := rowFilter{group: g, needed: needed, predicates: s.Plan.Filter, isCut: !needed.Contains(bounds), isDivided: s.Plan.Grid.Divides(bounds)}
	g.isOneGroup = g.hiddenRows == nil && !filter.isCut && !filter.isDivided && s.Plan.Shape == plan.Groups && len(s.Plan.Filter)+len(s.Plan.GroupKeys) == 0
	if !s.DisableIndexes {
		filter.predicates = g.simplifyFilter(filter.predicates)
	}
	filter.predicates = g.orderFilter(filter.predicates, filter.isCut)
	filter.ranges = s.listFilterColumns(g, filter.predicates, filter.isDivided)
	return filter
}

// applyFilter returns the rows that are within filter.needed and satisfy its predicates.
func (s *Scanner) applyFilter(filter *rowFilter) []uint32 {
	g := filter.group
	f := &vector.Frame{Workspace: g.Workspace, Input: g, Selection: vector.IdentityCodes[:g.getMetadata().RowCount]}
	if filter.isCut && len(s.Plan.Grid) > 0 {
		if _, isAdmitted := getTimeFilter(g.source, g.index); isAdmitted {
			g.source.(TimeFilterCache).PutTimeFilter(g.index, newTimeFilter(f))
		}
	}
	if g.hiddenRows != nil {
		removeRows(f, g.hiddenRows)
	}
	for _, predicate := range filter.predicates {
		switch {
		case len(f.Selection) == 0:
		case predicate == eventTime:
			filterByTime(f, filter.needed)
		case s.DisableIndexes || !g.filterEncodedRows(f, predicate):
			f.FilterRows(predicate)
		}
	}
	return f.Selection
}

// orderFilter returns the conjuncts by the bytes that they read, so that a source's name narrows the selection before times or
// text are decoded. If isCut is set, eventTime stands for the test of the time range. A conjunct that can fail stays last.
func (g *RowGroup) orderFilter(filter []*plan.Expression, isCut bool) []*plan.Expression {
	if isCut {
		filter = append([]*plan.Expression{eventTime}, filter...)
	}
	if len(filter) < 2 || g.getMetadata().RowCount < minOrderedFilterRows {
		return filter
	}
	costs := make(map[*plan.Expression]int64, len(filter))
	for _, predicate := range filter {
		if costs[predicate] = sumSizes(g.appendRanges(nil, predicate)) + g.estimateAttributeCost(predicate); predicate.CanFail() {
			costs[predicate] = math.MaxInt64
		}
	}
	return slices.SortedStableFunc(slices.Values(filter), func(a, b *plan.Expression) int { return cmp.Compare(costs[a], costs[b]) })
}

// listFilterColumns returns what decides which rows are needed, and sets g.OutputRanges. isDivided adds _time to those.
func (s *Scanner) listFilterColumns(g *RowGroup, filter []*plan.Expression, isDivided bool) []segment.Range {
	var first, rest []segment.Range
	if isDivided {
		rest = g.appendRanges(rest, eventTime)
	}
	for _, predicate := range filter {
		first = g.appendRanges(first, predicate)
	}
	switch s.Plan.Shape {
	case plan.Events:
		for _, key := range s.Plan.Order {
			first = g.appendRanges(first, key.Expression)
		}
		for _, output := range s.Plan.Outputs {
			rest = g.appendRanges(rest, output)
		}
	case plan.Groups:
		for _, key := range s.Plan.GroupKeys {
			rest = g.appendRanges(rest, key)
		}
		for _, accumulator := range s.Plan.Accumulators {
			if _, isKnown := g.FindTimeExtreme(accumulator); isKnown {
				continue
			}
			for _, argument := range accumulator.Arguments {
				if accumulator.NeedsOnlyPresence() {
					rest = g.appendPresenceRanges(rest, argument)
				} else {
					rest = g.appendRanges(rest, argument)
				}
			}
			if accumulator.Filter != nil {
				rest = g.appendRanges(rest, accumulator.Filter)
			}
		}
	}
	g.referencedRanges = slices.Concat(first, rest)
	// A row group that overlaps the time range nearly always has a row in it.
	expectsMatches := s.ExpectsMatches || s.Plan.Shape == plan.Groups && slices.Equal(filter, []*plan.Expression{eventTime})
	if g.OutputRanges = rest; expectsMatches || sumSizes(rest) <= maxEagerFetchSize || sumOtherSizes(rest, first) <= maxEagerFetchSize+sumSizes(first)/2 {
		first, g.OutputRanges = append(first, rest...), nil
	}
	return first
}

// sumOtherSizes returns the bytes of those of ranges that are not among fetched.
func sumOtherSizes(ranges, fetched []segment.Range) (total int64) {
	isCounted := make(map[segment.Range]bool, len(fetched))
	for _, location := range fetched {
		isCounted[location] = true
	}
	for _, location := range ranges {
		if !isCounted[location] {
			isCounted[location], total = true, total+location.Size
		}
	}
	return total
}

// filterByTime keeps the rows whose _time is in needed.
func filterByTime(f *vector.Frame, needed plan.TimeRange) {
	times, positions, count := f.Evaluate(eventTime), f.StepArena.NewCodes(len(f.Selection)), 0
	for position, code := range times.Codes {
		positions[count] = uint32(position)
		count += int(vector.ToByte(uint64(times.Ints[code]-needed.Min) <= uint64(needed.Max-needed.Min)))
	}
	f.KeepRows(positions[:count])
}
