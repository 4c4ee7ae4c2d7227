package exec

import (
	"context"

	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// minSharedRowCount is the LIMIT from which row groups share one collector, whose threshold avoids most of the rendering.
// Below it, a scan reads its outputs only if a row passes its own threshold, which it could not do while it borrows.
const minSharedRowCount = 1000

func (e *Executor) selectRowGroups(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source scan.Source) []int {
	if len(e.plan.Members) > 0 {
		return e.scanner.SelectMemberRowGroups(ctx, w, footer, source)
	}
	return e.scanner.SelectRowGroups(ctx, w, footer, source, e.GetNeededRange())
}

// scanRowGroup implements Executor.ScanRowGroup. It calls source at most twice for chunks, and once for token filters.
func (e *Executor) scanRowGroup(ctx context.Context, w *vector.Workspace, footer *segment.Footer, source scan.Source, index int) {
	vector.AbortOnError(ctx.Err())
	metadata, needed := &footer.RowGroups[index], e.GetNeededRange()
	if !needed.Overlaps(scan.GetTimeRange(metadata)) {
		e.scanner.Stats.RowGroupsPrunedByTime++
		return
	}
	defer w.ReleaseArenas()
	if len(e.plan.Members) > 0 {
		var target *Executor
		e.scanner.FilterMemberRows(ctx, w, footer, source, index, func(memberIndex int, g *scan.RowGroup, selection []uint32) {
			if target == nil {
				target = e.selectTarget(g)
			}
			target.cells[memberIndex].addRows(&vector.Frame{Workspace: w, Input: g, Selection: selection}, g, scan.GetTimeRange(metadata), e.oldestRevision)
		})
		return
	}
	g, selection := e.scanner.FilterRowGroup(ctx, w, footer, source, index, needed)
	if len(selection) == 0 {
		return
	}
	f := &vector.Frame{Workspace: w, Input: g, Selection: selection}
	if e.cells != nil {
		if e.plan.Shape == plan.Fields {
			g.OutputRanges = []segment.Range{metadata.Range}
		}
		e.selectTarget(g).cells[0].addRows(f, g, needed.Intersect(scan.GetTimeRange(metadata)), e.oldestRevision)
		return
	}
	switch e.plan.Shape {
	case plan.Events:
		if e.bounds != nil {
			e.selectTarget(g).bounds.AddRows(f, e.plan.Order[0])
			return
		} else if e.plan.Limit == plan.NoLimit || e.rows.RetainedCount < minSharedRowCount {
			e.hasInput = true
			e.rows.AddRows(f, g)
			return
		}
		e.selectTarget(g).rows.AddRows(f, g)
	case plan.Groups:
		e.selectTarget(g).groups.AddRows(f)
	case plan.Fields:
		if len(f.Selection) < metadata.RowCount {
			g.OutputRanges = []segment.Range{metadata.Range}
		}
		g.SummarizeFields(f.Selection, e.selectTarget(g).groups.AddRows)
	}
}

// selectTarget fetches the outputs of g, and returns the executor that receives its rows.
func (e *Executor) selectTarget(g *scan.RowGroup) *Executor {
	target := e
	g.WaitWithoutScratch(func() {
		if g.FetchOutputs(); e.borrowExecutor != nil {
			var err error
			target, err = e.borrowExecutor()
			vector.AbortOnError(err)
			target.runtime.Meter.Checkpoint = e.runtime.Meter.Checkpoint
		}
	})
	target.hasInput = true
	return target
}
