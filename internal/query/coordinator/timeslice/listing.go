package timeslice

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxListingCount is the number of times that a step lists its files while they change between the parts of one call.
const maxListingCount = 3

// snapshotFiles holds files of one snapshot.
type snapshotFiles struct {
	// Listing has the live files that overlap ranges.
	catalogclient.Listing
	// commits holds the writers' files that are newer than a span, if hasCommits is set.
	commits    []catalogclient.File
	hasCommits bool
	ranges     []plan.TimeRange
}

// getChangedFiles returns files that include each one with rows that the spans lack.
func (f *snapshotFiles) getChangedFiles() []catalogclient.File {
	if f.hasCommits {
		return f.commits
	}
	return f.Files
}

// listFiles returns the live files in ranges, which ascend, and the commits that the spans of u.set lack.
func (u *update) listFiles(ctx context.Context, ranges []plan.TimeRange) (files *snapshotFiles, err error) {
	for range maxListingCount {
		if files, err = u.listFilesOnce(ctx, ranges); !errors.Is(err, ErrSnapshotPassed) {
			return files, err
		} else if u.Snapshot != 0 {
			return nil, err
		}
	}
	return nil, ErrUnavailable
}

func (u *update) listFilesOnce(ctx context.Context, ranges []plan.TimeRange) (*snapshotFiles, error) {
	// The first and the last gap are at the ends of a sliding window.
	if last := len(ranges) - 1; last > 2 {
		ranges = []plan.TimeRange{ranges[0], ranges[1].Extend(ranges[last-1]), ranges[last]}
	}
	table, err := tenant.ParseTable(u.Plan.Table)
	if err != nil {
		return nil, err
	}
	var requests []catalogclient.ListRequest
	addRequest := func(bounds plan.TimeRange, afterSnapshot int64) {
		requests = append(requests, catalogclient.ListRequest{
			Tenant: u.Tenant.Ref(), Table: table, Start: bounds.Min, End: min(bounds.Max, catalogclient.MaxTime-1) + 1,
			AllowStale: u.AllowStale, MinSnapshot: max(u.MinSnapshot, u.Snapshot), AfterSnapshot: afterSnapshot, AllowIncomplete: true,
		})
	}
	for _, bounds := range ranges {
		addRequest(bounds, 0)
	}
	oldest, newest := u.set.getSnapshots()
	if oldest > 0 {
		addRequest(u.bounds, oldest)
	}
	listings, err := u.store.Catalog.ListAll(ctx, requests)
	if err != nil {
		return nil, err
	}
	files, last := &snapshotFiles{Listing: *listings[0], ranges: ranges}, listings[len(listings)-1]
	files.Snapshot, files.History, files.Files = cmp.Or(u.Snapshot, files.Snapshot), last.History, nil
	switch {
	case last.History.Epoch == 0, newest > last.Snapshot && last.IsStale:
		return nil, ErrUnavailable
	case newest > last.Snapshot:
		return nil, errForeignSnapshot
	case newest > files.Snapshot, last.History.Epoch > files.Snapshot, last.History.FindExpiredRevision(files.Snapshot) > 0:
		return nil, ErrSnapshotPassed
	}
	for index, bounds := range ranges {
		listed := slices.DeleteFunc(listings[index].Files, func(file catalogclient.File) bool { return file.OldestRevision > files.Snapshot })
		// A compaction between two listings would leave some rows in two files. Its output is newer than the first listing.
		if slices.ContainsFunc(listed, func(file catalogclient.File) bool {
			return file.NewestRevision > files.Snapshot || len(ranges) > 1 && file.Revision > listings[0].Snapshot
		}) {
			return nil, ErrSnapshotPassed
		}
		if files.Files == nil {
			files.Files = listed
			continue
		}
		for _, file := range listed {
			// The previous range lies between bounds and all earlier ones, so it has each file that those share with bounds.
			if file.MinTime > ranges[index-1].Max && bounds.Overlaps(worker.GetTimeRange(&file)) {
				files.Files = append(files.Files, file)
			}
		}
	}
	if oldest > 0 && !last.IsIncomplete && !u.ignoresCommits {
		files.commits = slices.DeleteFunc(last.Files, func(file catalogclient.File) bool { return file.Revision > files.Snapshot })
		// A commit that has expired since is still listed.
		files.hasCommits = last.History.FindExpiredRevision(oldest) <= oldest
	}
	return files, nil
}

// extendPastEnd lets the listing of gaps show whether the times that the next refresh adds have events yet. Once a merge has mixed
// older commits with the newer ones, its file would overlap those times.
func (u *update) extendPastEnd(gaps []plan.TimeRange) []plan.TimeRange {
	if last := len(gaps) - 1; last >= 0 && gaps[last].Max == u.bounds.Max && u.bounds.Max >= time.Now().UnixNano()-clockTolerance && !u.isDivision {
		gaps[last].Max = addSaturating(u.bounds.Max, int64(idleAge))
	}
	return gaps
}

// findEmptyEnd returns sliceSet.emptyEnd for a window that ends at end.
func (f *snapshotFiles) findEmptyEnd(end int64) span {
	last := len(f.ranges) - 1
	if last < 0 || f.ranges[last].Max <= end || getFileBounds(f.Files).Max > end {
		return span{}
	}
	return span{plan.GridSpan{TimeRange: plan.TimeRange{Min: end + 1, Max: f.ranges[last].Max}}, f.Snapshot}
}

// selectFiles returns the files that overlap grid and satisfy isSelected, which may be nil.
func selectFiles(files []catalogclient.File, grid plan.Grid, isSelected func(*catalogclient.File) bool) (selected []catalogclient.File) {
	for index := range files {
		if file := &files[index]; grid.Overlaps(worker.GetTimeRange(file)) && (isSelected == nil || isSelected(file)) {
			selected = append(selected, *file)
		}
	}
	return selected
}

// getFileBounds returns the times of files, which are empty if there is none.
func getFileBounds(files []catalogclient.File) plan.TimeRange {
	bounds := plan.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}
	for index := range files {
		bounds = bounds.Extend(worker.GetTimeRange(&files[index]))
	}
	return bounds
}

// getGridBounds returns the times from the first to the last span of grid, which is not empty.
func getGridBounds(grid plan.Grid) plan.TimeRange { return grid[0].Extend(grid[len(grid)-1].TimeRange) }

func sumPastDurations(ranges []plan.TimeRange) (duration int64) {
	for _, bounds := range ranges {
		duration = addSaturating(duration, clipToPast(bounds, time.Now()))
	}
	return duration
}

func sumRowCounts(files []catalogclient.File) (rowCount int64) {
	for index := range files {
		rowCount += files[index].RowCount
	}
	return rowCount
}

func getOldestRevision(files []catalogclient.File) int64 {
	oldest := int64(math.MaxInt64)
	for index := range files {
		oldest = min(oldest, files[index].OldestRevision)
	}
	return oldest
}

// estimateRowCount returns the rows that files have within bounds if each is uniform over its times.
func estimateRowCount(files []catalogclient.File, bounds plan.TimeRange) (rowCount float64) {
	for index := range files {
		if times := worker.GetTimeRange(&files[index]); times.Overlaps(bounds) {
			rowCount += float64(files[index].RowCount) * (float64(getDuration(times.Intersect(bounds))) + 1) / (float64(getDuration(times)) + 1)
		}
	}
	return rowCount
}

// findStepStart returns the time from which gaps hold about maxRowCount rows of files, or math.MinInt64 if that is all of them.
// It orders files by their newest time, since one late event moves the oldest.
func findStepStart(files []catalogclient.File, gaps []plan.TimeRange, maxRowCount int64) int64 {
	type estimate struct {
		newestTime int64
		rowCount   float64
	}
	var estimates []estimate
	for index := range files {
		bounds, added := worker.GetTimeRange(&files[index]), estimate{}
		first, _ := slices.BinarySearchFunc(gaps, bounds.Min, func(gap plan.TimeRange, time int64) int { return cmp.Compare(gap.Max, time) })
		for ; first < len(gaps) && gaps[first].Min <= bounds.Max; first++ {
			added.newestTime = min(gaps[first].Max, bounds.Max)
			added.rowCount += estimateRowCount(files[index:index+1], gaps[first])
		}
		if added.rowCount > 0 {
			estimates = append(estimates, added)
		}
	}
	slices.SortFunc(estimates, func(a, b estimate) int { return cmp.Compare(b.newestTime, a.newestTime) })
	var rowCount float64
	for _, next := range estimates {
		if rowCount >= float64(maxRowCount) && next.newestTime < estimates[0].newestTime {
			return next.newestTime + 1
		}
		rowCount += next.rowCount
	}
	return math.MinInt64
}

// trimGaps returns the parts of gaps from start on.
func trimGaps(gaps []plan.TimeRange, start int64) (trimmed []plan.TimeRange) {
	for _, gap := range gaps {
		if gap.Max >= start {
			trimmed = append(trimmed, plan.TimeRange{Min: max(gap.Min, start), Max: gap.Max})
		}
	}
	return trimmed
}
