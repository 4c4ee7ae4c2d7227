package timeslice

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/spill"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// firstStepRowCount is about the most rows that the first step of an update scans besides the commits. Tests lower it.
var firstStepRowCount int64 = 8 << 20

const (
	// While steps take less than minStepDuration, each has stepGrowth times as many rows as the last. One that takes more than
	// maxStepDuration halves the next, since the loss of the worker loses the running step.
	minStepDuration, maxStepDuration = time.Second, 5 * time.Second
	stepGrowth                       = 4
	// Gaps of up to maxRefreshGap in all are a refresh, however many rows they have: the new events since a checkpoint, and the
	// cell that the start cuts.
	maxRefreshGap = int64(90 * time.Second)
	// fileCostRowCount is the number of rows whose scan costs as much as a read.
	fileCostRowCount = 10_000
)

// errForeignSnapshot reports a set from a snapshot that the cluster has not reached, as from a copy of it that shares the bucket.
var errForeignSnapshot = errors.New("the slices are newer than the current snapshot")

// update brings a set to the current snapshot and to a range, in steps. After each step the set satisfies its invariants, so it
// can be published, and an update that ends early keeps its work.
type update struct {
	Request
	store   *Store
	window  *window
	scanner Scanner
	// set is not shared until a step ends.
	set *sliceSet
	// start is that of the window. bounds begins earlier while the set retains kept rows before it.
	start  int64
	bounds plan.TimeRange
	// maxLeafBytes is the size that the leaves should stay below.
	maxLeafBytes int64
	// keptHorizon is from Store.getKeptHorizonLocked, and startMove from the Window.
	keptHorizon, startMove int64
	// kept, if it has a RowWidth, is the first span of the gap at the start.
	kept plan.GridSpan
	// cutRows are the kept rows of the leaf that start cuts, once a step is complete.
	cutRows queryresult.Partial
	// width, if not 0, is that of all other new cells.
	width int64
	// onFill is called once the update turns out to be more than a refresh.
	onFill func()

	stepRowCount int64
	// scanDuration is that of the scans of the current step.
	scanDuration time.Duration
	// skipsGaps limits the current step to the commits, unless the set is empty, so that a query that has just arrived can preview it soon.
	skipsGaps bool
	// isStepShortened is set if another fill or skipsGaps has chosen the start of the current step.
	isStepShortened    bool
	isFill, isDivision bool
	isFallback         bool
	hasRunStep         bool
	ignoresCommits     bool
	// resolution and listing are those of the last step.
	resolution resolution
	listing    catalogclient.Listing
	stats      queryresult.Stats
}

// runStep advances the spans of u.set, and covers the newest of its gaps. After an error, u.set is unchanged.
// A step has no timeout of its own: its duration depends on the load and on how many files overlap, and the next would repeat it.
func (u *update) runStep(ctx context.Context) (isComplete bool, err error) {
	for previous, start, scannedRowCount := u.set, time.Now(), u.stats.Scan.RowsScanned; ; {
		u.set, u.stepRowCount, u.scanDuration, u.isStepShortened = previous.clone(), max(u.stepRowCount, firstStepRowCount), 0, false
		if u.Plan.TimeOrder == plan.Unordered {
			isComplete, err = u.advanceCells(ctx)
		} else {
			isComplete, err = u.advanceNewestRows(ctx)
		}
		switch {
		case err == nil:
			// Row groups with a wide range are scanned by several steps. Counting them keeps the number of such steps logarithmic.
			if u.stepRowCount = max(u.stepRowCount, u.stats.Scan.RowsScanned-scannedRowCount); u.scanDuration < minStepDuration && !u.isStepShortened {
				u.stepRowCount = min(u.stepRowCount, math.MaxInt64/stepGrowth) * stepGrowth
			} else if u.scanDuration > maxStepDuration {
				u.stepRowCount /= 2
			}
			u.set.updatedAt = start.UnixNano()
			return isComplete, nil
		case errors.Is(err, errForeignSnapshot):
			previous = &sliceSet{}
		case (apierror.HasCode(err, worker.CodeFileNotFound) || apierror.HasCode(err, worker.CodeCorruptFile)) && !u.ignoresCommits:
			// Replaced files are deleted in time and are not repaired, so the snapshot's own may be readable.
			u.ignoresCommits = true
		case isKeepingError(err) && !u.isDivision && slices.ContainsFunc(u.set.spans, func(s span) bool { return s.RowWidth != 0 }):
			u.store.limitHorizon(u.window, int64(u.set.measureKeptRows().duration), err)
			previous, u.keptHorizon = previous.clone(), 0
			previous.dropRows(math.MinInt64)
		default:
			u.set = previous
			return false, err
		}
	}
}

// isKeepingError reports whether a step that has failed with err may succeed without kept rows.
func isKeepingError(err error) bool {
	return errors.Is(err, spill.ErrUnavailable) || apierror.HasCode(err, queryclient.CodeMemoryLimit)
}

// advanceCells is runStep for a plan without a TimeOrder.
func (u *update) advanceCells(ctx context.Context) (isComplete bool, err error) {
	set := u.set
	u.restrictSet()
	set.noteStart(u.start)
	allowed := u.findAllowedRange()
	files, err := u.listChanges(ctx, u.extendPastEnd(u.listNeededRanges(allowed)))
	if err != nil {
		return false, err
	}
	if !files.hasCommits {
		if err := u.removeCompactedCells(ctx, files); err != nil {
			return false, err
		}
	}
	if !u.isDivision {
		u.kept = plan.GridSpan{}
		u.restrictSet() // An invalid leaf may have kept the rows at the start.
		u.keepRowsAtGap(allowed, files.Files)
	}
	requested := plan.TimeRange{Min: u.start, Max: u.bounds.Max}
	fileBounds := getFileBounds(files.Files).Extend(getFileBounds(files.commits))
	if scanned, exists := set.fieldBounds[0]; exists {
		fileBounds = fileBounds.Extend(scanned)
	}
	u.resolution = chooseResolution(set, requested, fileBounds, u.maxLeafBytes)
	u.resolution.narrowLastSpan(set)
	// A backfill of days could otherwise get a cell of seconds for each of its rows.
	if cellCount := estimateCellCount(set, files.getChangedFiles()); cellCount > maxLeafCount && u.width == 0 && len(set.listSnapshots()) == 1 {
		u.resolution.widenCells(set, int(cellCount))
	}

	gaps := set.listGaps(u.bounds)
	for _, gap := range gaps {
		if !slices.ContainsFunc(files.ranges, func(listed plan.TimeRange) bool { return listed.Contains(gap) }) {
			return false, fmt.Errorf("%w: the files of the gap %v were not listed", ErrUnavailable, gap)
		}
	}
	stepStart, err := u.chooseStepStart(ctx, files.Files, gaps)
	if err != nil {
		return false, err
	}
	if u.kept.RowWidth != 0 && stepStart <= u.kept.Max {
		stepStart = math.MinInt64 // A second step would scan the same row groups.
	}
	isComplete = len(gaps) == 0 || stepStart <= gaps[0].Min
	var gapGrid plan.Grid
	for _, gap := range gaps {
		for _, part := range u.divideGap(gap) {
			if part.Min = max(part.Min, stepStart); part.Min <= part.Max {
				gapGrid = append(gapGrid, part)
			}
		}
	}
	isEmpty := len(set.spans) == 0
	u.noteStep(files, isComplete && !isEmpty)
	jobs := u.planJobs(files, gapGrid)
	set.emptyEnd = files.findEmptyEnd(u.bounds.Max)
	jobs[len(jobs)-1].IsFirstStep = isEmpty && (!u.isDivision || u.kept.RowWidth != 0)
	jobs[len(jobs)-1].CutsStart = isComplete && u.kept.RowWidth != 0
	results, err := u.runJobs(ctx, jobs)
	if err != nil {
		return false, err
	}
	set.joinSpans()
	for _, scanned := range slices.Concat(results...) {
		set.addSlice(scanned)
	}
	if err := u.mergeSlices(ctx); err != nil {
		return false, err
	}
	if isComplete {
		if err := u.readCutRows(ctx); err != nil {
			return false, err
		}
	}
	if err := u.store.spillLeaves(set); err != nil {
		return false, err
	}
	if u.width == 0 {
		u.resolution = chooseResolution(set, requested, fileBounds, u.maxLeafBytes)
		if u.resolution.widenCells(set, 0); isComplete {
			set.addRollups(u.start)
		}
	}
	if err := u.mergeSlices(ctx); err != nil {
		return false, err
	}
	return isComplete, u.compressLeaves(ctx)
}

// chooseStepStart returns the time from which the step covers gaps, which may be after all of them.
func (u *update) chooseStepStart(ctx context.Context, files []catalogclient.File, gaps []plan.TimeRange) (start int64, err error) {
	if len(u.set.spans) > 0 && sumPastDurations(gaps) <= maxRefreshGap || u.isDivision && u.kept.RowWidth != 0 {
		return math.MinInt64, nil
	}
	if u.isStepShortened = u.skipsGaps && len(u.set.spans) > 0; u.isStepShortened {
		return u.set.spans[len(u.set.spans)-1].Min, nil
	}
	proposal := StepProposal{Bounds: u.bounds, Start: findStepStart(files, gaps, u.stepRowCount), IsFirstStep: len(u.set.spans) == 0}
	proposal.Bounds.Max = addSaturating(u.bounds.Min, max(clipToPast(u.bounds, time.Now()), 0))
	for _, gap := range gaps {
		proposal.RemainingRowCount += estimateRowCount(files, gap)
	}
	start, err = u.scanner.ChooseStepStart(ctx, proposal)
	u.isStepShortened = start > proposal.Start
	return start, err
}

// listChanges lists the files of gaps and the commits. If those do not suffice, it removes the invalid parts of u.set and lists
// the files of the whole range.
func (u *update) listChanges(ctx context.Context, gaps []plan.TimeRange) (*snapshotFiles, error) {
	files, err := u.listFiles(ctx, gaps)
	if err == nil && len(u.set.spans) > 0 && (u.invalidate(files.History) || !files.hasCommits) {
		if files, err = u.listFiles(ctx, []plan.TimeRange{u.bounds}); err == nil {
			u.invalidate(files.History)
		}
	}
	if err != nil {
		return nil, err
	}
	u.listing = files.Listing
	u.listing.Files = nil
	return files, nil
}

func (u *update) invalidate(history catalogclient.TableHistory) bool {
	hasChanged := u.set.invalidate(history)
	if hasChanged {
		u.store.metrics.invalidations.Inc()
		u.set.cutoff = nil
	}
	return hasChanged
}

// removeCompactedCells prepares spans whose commits are no longer listed. A compacted file can have rows from both sides of a
// span's snapshot, which cannot be told apart. So the leaves in which such a file has a match are computed again.
func (u *update) removeCompactedCells(ctx context.Context, files *snapshotFiles) error {
	set := u.set
	if len(set.spans) == 0 {
		return nil
	}
	// The time since the last update becomes a gap, which is filled in steps.
	start := set.updatedAt
	if count := len(set.leaves); count > 0 {
		start = max(start, addSaturating(set.leaves[count-1].Bounds.Max, 1))
	}
	set.removeRange(plan.TimeRange{Min: start, Max: math.MaxInt64})
	var jobs []Job
	for _, snapshot := range set.listSnapshots() {
		grid := set.selectGrid(snapshot)
		jobs = append(jobs, Job{Grid: grid, cause: causeCompaction, Files: selectFiles(files.Files, grid, func(file *catalogclient.File) bool {
			return file.OldestRevision <= snapshot && file.NewestRevision > snapshot
		})})
	}
	results, err := u.runJobs(ctx, jobs)
	for _, scanned := range slices.Concat(results...) {
		set.removeRange(scanned.Bounds)
	}
	return err
}

// planJobs returns the scans that bring the spans to the snapshot of files and cover gapGrid, and changes the spans accordingly.
func (u *update) planJobs(files *snapshotFiles, gapGrid plan.Grid) (jobs []Job) {
	set, newFiles := u.set, files.getChangedFiles()
	if oldest, _ := set.getSnapshots(); files.hasCommits {
		// A gap that had no rows at that snapshot, as after the previous end of the window, needs only the commits.
		gapGrid = slices.DeleteFunc(gapGrid, func(gap plan.GridSpan) bool {
			if empty := set.emptyEnd; oldest > 0 && oldest <= empty.Snapshot && empty.Snapshot <= files.Snapshot && empty.Contains(gap.TimeRange) {
				set.addSpan(span{gap, empty.Snapshot})
				return true
			}
			wasEmpty := oldest > 0 && !slices.ContainsFunc(files.Files, func(file catalogclient.File) bool {
				return file.OldestRevision <= oldest && gap.Overlaps(worker.GetTimeRange(&file))
			})
			if wasEmpty {
				set.addSpan(span{gap, oldest})
			}
			return wasEmpty
		})
	}
	for _, snapshot := range set.listSnapshots() {
		grid := set.selectGrid(snapshot)
		isNew := func(file *catalogclient.File) bool { return file.OldestRevision > snapshot }
		jobs = append(jobs, Job{Grid: grid, Files: selectFiles(newFiles, grid, isNew), IsRefresh: files.hasCommits, cause: causeCommit})
	}
	for _, gap := range gapGrid {
		set.addSpan(span{GridSpan: gap})
	}
	for index := range set.spans {
		set.spans[index].Snapshot = files.Snapshot
	}
	return append(jobs, Job{Grid: gapGrid, Files: selectFiles(files.Files, gapGrid, nil)})
}

// noteStep counts the slices that the first step reuses, and makes the update a fill unless isRefresh is set.
func (u *update) noteStep(files *snapshotFiles, isRefresh bool) {
	if !u.hasRunStep {
		u.hasRunStep, u.stats.FilesCached = true, int64(len(u.set.leaves))
	}
	if !u.isFill && !isRefresh {
		u.isFill = true
		u.ExpectFiles(files.Files)
		u.onFill()
	}
}

// runJobs returns the slices of each job.
func (u *update) runJobs(ctx context.Context, jobs []Job) (results [][]queryresult.Slice, err error) {
	var scanned []Job
	for _, job := range jobs {
		if job.Epoch, job.IsRefresh, job.IsDivision = u.listing.History.Epoch, job.IsRefresh || !u.isFill, u.isDivision; len(job.Files) > 0 {
			job.RowCount = int64(estimateRowCount(job.Files, getGridBounds(job.Grid))) + fileCostRowCount*int64(len(job.Files))
			scanned = append(scanned, job)
		}
	}
	if results = make([][]queryresult.Slice, len(jobs)); len(scanned) == 0 {
		return results, nil
	}
	outcomes, err := u.scanner.Scan(ctx, scanned)
	if err != nil {
		return nil, err
	}
	for index, job := range jobs {
		if len(job.Files) > 0 {
			outcome := outcomes[0]
			results[index], u.scanDuration, outcomes = outcome.Slices, max(u.scanDuration, outcome.Duration), outcomes[1:]
			u.stats.Add(outcome.Stats)
			u.store.metrics.recordScan(u, job.cause, outcome.Stats.Scan.RowsScanned)
			u.set.recordFields(outcome.Stats.PresentFields, getFileBounds(job.Files).Intersect(getGridBounds(job.Grid)))
		}
	}
	return results, nil
}

// mergeSlices merges the partial results of each slice that has taken enough.
func (u *update) mergeSlices(ctx context.Context) error {
	var due []*slice
	for index := range u.set.leaves {
		if leaf := &u.set.leaves[index]; leaf.needsMerge() {
			due = append(due, leaf)
		}
	}
	for index := range u.set.rollups {
		if rollup := &u.set.rollups[index]; rollup.needsMerge() {
			due = append(due, rollup)
		}
	}
	if len(due) == 0 {
		return nil
	}
	return u.compute(ctx, func(thread *worker.Thread) error {
		for _, merged := range due {
			err := mergePartial(thread, u.Plan, merged.Partial, func(executor *exec.Executor) (err error) {
				merged.Partial, err = executor.EncodePartial()
				return err
			})
			if err != nil {
				return err
			}
			*merged = newSlice(merged.Slice)
		}
		return nil
	})
}

// compressLeaves compresses the leaves before the last, which still grows. Refreshes read the rollups in their place.
func (u *update) compressLeaves(ctx context.Context) error {
	var due []*slice
	for index := range max(len(u.set.leaves)-1, 0) {
		if leaf := &u.set.leaves[index]; slices.ContainsFunc(leaf.Partial, codec.IsCompressible) {
			due = append(due, leaf)
		}
	}
	if len(due) == 0 {
		return nil
	}
	return u.compute(ctx, func(thread *worker.Thread) error {
		for _, leaf := range due {
			leaf.Partial = slices.Clone(leaf.Partial)
			for index, piece := range leaf.Partial {
				if err := thread.Yield(); err != nil {
					return err
				} else if codec.IsCompressible(piece) {
					leaf.Partial[index] = codec.CompressPiece(piece)
				}
			}
		}
		return nil
	})
}

// compute calls run with a CPU slot of the tenant.
func (u *update) compute(ctx context.Context, run func(*worker.Thread) error) error {
	query := u.store.Worker.OpenQuery(u.Tenant, worker.NewQueryID(time.Now()))
	defer query.Close()
	query.SetPriority(worker.ComputeDueTime(0), !u.isFill)
	thread := query.NewThread()
	return thread.Run(ctx, func() error { return run(thread) })
}

// mergePartial calls use with an executor of p that has merged partial. REQUIRES: called inside thread.Run.
func mergePartial(thread *worker.Thread, p *plan.Plan, partial queryresult.Partial, use func(*exec.Executor) error) error {
	if err := thread.Yield(); err != nil {
		return err
	}
	executor := thread.NewExecutor(p)
	defer executor.Close()
	if err := executor.Merge(partial); err != nil {
		return err
	}
	return use(executor)
}
