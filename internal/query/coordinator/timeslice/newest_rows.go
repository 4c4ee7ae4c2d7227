package timeslice

import (
	"context"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// advanceNewestRows is runStep for a search of the newest rows. Its scans stop early, so they cannot fill cells. But its rows have
// their times, so one leaf serves every later start. The set has at most one span, which is the bounds of that leaf.
func (u *update) advanceNewestRows(ctx context.Context) (isComplete bool, err error) {
	set := u.set
	if err := u.restrictRows(ctx, u.bounds); err != nil {
		return false, err
	}
	files, err := u.listChanges(ctx, set.listGaps(u.bounds))
	if err != nil {
		return false, err
	}
	if snapshot, _ := set.getSnapshots(); snapshot > 0 && !files.hasCommits {
		changed := selectFiles(files.Files, set.selectGrid(snapshot), func(file *catalogclient.File) bool { return file.NewestRevision > snapshot })
		if len(changed) > 0 {
			unchanged := plan.TimeRange{Min: u.bounds.Min, Max: max(getFileBounds(changed).Min, math.MinInt64+1) - 1}
			if unchanged.Max <= unchanged.Min {
				*set = sliceSet{}
			} else if err := u.restrictRows(ctx, unchanged); err != nil {
				return false, err
			}
		}
	}
	gaps := set.listGaps(u.bounds)
	// One span must cover the result, so only the oldest gap can be left for later.
	stepStart := int64(math.MinInt64)
	if len(gaps) > 0 && gaps[0].Min == u.bounds.Min {
		stepStart = findStepStart(files.Files, gaps[:1], u.stepRowCount)
		if u.isStepShortened = u.skipsGaps && len(set.spans) > 0; u.isStepShortened {
			stepStart = set.spans[0].Min
		}
	}
	var gapGrid plan.Grid
	for _, gap := range trimGaps(gaps, stepStart) {
		gapGrid = append(gapGrid, plan.GridSpan{TimeRange: gap})
	}
	// The first step of a common word's search finds enough rows.
	u.noteStep(files, !u.hasRunStep)
	// A scan covers all times between its first and its last span, so each gets a job. Rows before the cutoff cannot enter the result.
	var jobs []Job
	for _, job := range u.planJobs(files, gapGrid) {
		for _, part := range joinAdjacent(job.Grid) {
			if set.cutoff != nil {
				part.Min = max(part.Min, *set.cutoff)
			}
			if part.Min <= part.Max {
				jobs = append(jobs, Job{Grid: plan.Grid{part}, Files: selectFiles(job.Files, plan.Grid{part}, nil), cause: job.cause})
			}
		}
	}
	results, err := u.runJobs(ctx, jobs)
	if err != nil {
		return false, err
	}
	leaf := queryresult.Slice{Bounds: plan.TimeRange{Min: max(stepStart, u.bounds.Min), Max: u.bounds.Max}, OldestRevision: math.MaxInt64}
	for _, previous := range set.leaves {
		leaf.Partial, leaf.OldestRevision = slices.Clone(previous.Partial), previous.OldestRevision
	}
	for index, job := range jobs {
		for _, scanned := range results[index] {
			leaf.Partial, leaf.OldestRevision = append(leaf.Partial, scanned.Partial...), min(leaf.OldestRevision, getOldestRevision(job.Files))
		}
	}
	if err := u.setRows(ctx, leaf, files.Snapshot); err != nil {
		return false, err
	}
	return len(set.listGaps(u.bounds)) == 0, nil
}

func joinAdjacent(grid plan.Grid) (joined plan.Grid) {
	for _, next := range grid {
		if last := len(joined) - 1; last >= 0 && joined[last].Max+1 == next.Min {
			joined[last].Max = next.Max
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// restrictRows removes the rows outside bounds.
func (u *update) restrictRows(ctx context.Context, bounds plan.TimeRange) error {
	set := u.set
	if len(set.spans) == 0 {
		return nil
	}
	covered, leaf := set.spans[0], queryresult.Slice{OldestRevision: math.MaxInt64}
	if len(set.leaves) > 0 {
		leaf = set.leaves[0].Slice
	}
	if leaf.Bounds = covered.Intersect(bounds); set.cutoff != nil && bounds.Max < covered.Max {
		// Older rows take the place of the removed ones, and the leaf is complete only after the cutoff.
		leaf.Bounds.Min = max(leaf.Bounds.Min, addSaturating(*set.cutoff, 1))
	}
	if leaf.Bounds.Min > leaf.Bounds.Max || leaf.Bounds.Min == math.MaxInt64 {
		*set = sliceSet{}
		return nil
	}
	return u.setRows(ctx, leaf, covered.Snapshot)
}

// setRows makes the needed rows of leaf the content of the set. If they suffice, it covers all earlier times of the window too.
func (u *update) setRows(ctx context.Context, leaf queryresult.Slice, snapshot int64) error {
	set := u.set
	set.leaves, set.cutoff = nil, nil
	if len(leaf.Partial) > 0 {
		err := u.compute(ctx, func(thread *worker.Thread) error {
			return mergePartial(thread, u.Plan.WithGrid(plan.Grid{{TimeRange: leaf.Bounds}}), leaf.Partial, func(executor *exec.Executor) (err error) {
				leaf.Partial, set.cutoff, err = executor.EncodeNewestRows()
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	if set.cutoff != nil {
		leaf.Bounds.Min = u.bounds.Min
	}
	if set.spans = []span{{plan.GridSpan{TimeRange: leaf.Bounds}, snapshot}}; len(leaf.Partial) > 0 {
		set.leaves = []slice{newSlice(leaf)}
	}
	return nil
}
