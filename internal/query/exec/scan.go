package exec

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/segment"
)

// maxEagerFetchSize is the size up to which the columns needed after the filter
// are fetched with those of the filter: less than a second round trip would take to transfer.
const maxEagerFetchSize = 512 << 10

// minSharedRowCount is the LIMIT from which row groups share one collector, whose threshold spares most of the rendering.
// Below it, a scan reads its outputs only if a row passes its own threshold, which it could not do while it borrows.
const minSharedRowCount = 1000

// scanRowGroup implements Executor.ScanRowGroup. It calls source at most twice.
func (e *Executor) scanRowGroup(ctx context.Context, w *workspace, footer *segment.Footer, source Source, index int) {
	abortOnError(ctx.Err())
	metadata, needed := &footer.RowGroups[index], e.GetNeededRange()
	if !needed.Overlaps(getTimeRange(metadata)) {
		e.stats.RowGroupsPrunedByTime++
		return
	}
	e.stats.RowGroupsScanned++
	e.stats.RowsScanned += int64(metadata.RowCount)
	defer w.releaseArenas()
	g := &rowGroup{workspace: w, ctx: ctx, source: source, stats: &e.stats, footer: footer, index: index}
	f := &frame{w, g, identityCodes[:metadata.RowCount]}
	isCut := !needed.Contains(getTimeRange(metadata))
	g.isOneGroup = !isCut && e.plan.Shape == plan.Groups && len(e.plan.Filter)+len(e.plan.GroupKeys) == 0
	w.waitWithoutScratch(func() { e.fetchFilterColumns(g, isCut) })
	if isCut {
		f.filterByTime(needed)
	}
	for _, predicate := range e.plan.Filter {
		if len(f.selection) > 0 && (e.disableIndexes || !g.filterEncodedRows(f, predicate)) {
			f.filterRows(predicate)
		}
	}
	if len(f.selection) == 0 {
		return
	}
	e.stats.RowsMatched += int64(len(f.selection))
	switch e.plan.Shape {
	case plan.Events:
		if e.bounds != nil {
			e.selectTarget(g).bounds.addRows(f, e.plan.Order[0])
			return
		} else if e.plan.Limit == plan.NoLimit || e.rows.retainedCount < minSharedRowCount {
			e.hasInput = true
			e.rows.addRows(f, g)
			return
		}
		e.selectTarget(g).rows.addRows(f, g)
	case plan.Groups:
		e.selectTarget(g).groups.addRows(f)
	case plan.Fields:
		if len(f.selection) < metadata.RowCount {
			g.outputRanges = []segment.Range{metadata.Range}
		}
		g.summarizeFields(f.selection, e.selectTarget(g).groups)
	}
}

// selectTarget fetches the outputs of g, and returns the executor that receives its rows.
func (e *Executor) selectTarget(g *rowGroup) *Executor {
	target := e
	g.waitWithoutScratch(func() {
		if g.fetchOutputs(); e.borrowExecutor != nil {
			var err error
			target, err = e.borrowExecutor()
			abortOnError(err)
			target.runtime.meter.Checkpoint = e.runtime.meter.Checkpoint
		}
	})
	target.hasInput = true
	return target
}

// fetchFilterColumns fetches what decides which rows are needed, and sets g.outputRanges.
func (e *Executor) fetchFilterColumns(g *rowGroup, isCut bool) {
	var first, rest []segment.Range
	if isCut {
		first = g.appendRanges(first, eventTime)
	}
	for _, predicate := range e.plan.Filter {
		first = g.appendRanges(first, predicate)
	}
	switch e.plan.Shape {
	case plan.Events:
		for _, key := range e.plan.Order {
			first = g.appendRanges(first, key.Expression)
		}
		for _, output := range e.plan.Outputs {
			rest = g.appendRanges(rest, output)
		}
	case plan.Groups:
		for _, key := range e.plan.GroupKeys {
			rest = g.appendRanges(rest, key)
		}
		for _, accumulator := range e.plan.Accumulators {
			if _, isKnown := g.findTimeExtreme(accumulator); isKnown {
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
	if g.outputRanges = rest; e.expectsMatches || sumSizes(rest) <= maxEagerFetchSize {
		first, g.outputRanges = append(first, rest...), nil
	}
	g.fetchRanges(first)
}

func sumSizes(ranges []segment.Range) (total int64) {
	for _, location := range ranges {
		total += location.Size
	}
	return total
}

// filterByTime keeps the rows whose _time is in needed.
func (f *frame) filterByTime(needed plan.TimeRange) {
	times, positions, count := f.evaluate(eventTime), f.stepArena.newCodes(len(f.selection)), 0
	for position, code := range times.codes {
		positions[count] = uint32(position)
		count += int(toByte(uint64(times.ints[code]-needed.Min) <= uint64(needed.Max-needed.Min)))
	}
	f.keepRows(positions[:count])
}
