package timeslice

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/spill"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// Each scan that keeps rows also pays for the parts of its row groups outside its range. So a range ends where its files do, and
// spans several row groups. It depends only on what the panels of a dashboard have in common, so that they share the scan.
const (
	// Rows are kept if the horizon lasts for keptMoveCount moves of the start, and for minKeptHorizon.
	keptMoveCount, minKeptHorizon = 3, int64(30 * time.Second)
	// A division keeps at least minDivisionDuration, and minDivisionRowCount rows.
	minDivisionDuration = int64(2 * time.Minute)
	// It starts an eighth of the horizon before the kept rows end, within these bounds. The first is also what a checkpoint holds.
	minDivisionLead, maxDivisionLead = int64(150 * time.Second), int64(15 * time.Minute)
	// A scan for which a query waits keeps 1/waitedDivisor of what a division would. A refresh keeps at least minRefreshDuration, and a fill minFillDuration.
	waitedDivisor, minRefreshDuration, minFillDuration = 8, int64(time.Minute), int64(4 * time.Minute)
	// Large leaves lower their number in a range from maxKeptLeafCount to minKeptLeafCount.
	minKeptLeafCount = 4
)

// Tests lower these.
var (
	// minDivisionRowCount is four times the rows that a merge sorts together.
	minDivisionRowCount int64 = 4 << 20
	// maxBatchRowCount is about the most rows of the table whose matches a scan keeps in memory before it spills them.
	maxBatchRowCount = 8e6
	// A range has up to about maxKeptLeafCount leaves, and each of those as many cells of rows.
	maxKeptLeafCount int64 = 48
	// A cut leaf with over maxUnsplitBytes of rows is split into the cells of its pieces, so that a refresh reads only one of those.
	maxUnsplitBytes int64 = 64 << 10
	// A leaf's rows stay in memory while they take less than minSpilledBytes.
	minSpilledBytes int64 = spill.PageSize
)

// getKeptHorizon returns how many nanoseconds ahead of the start rows may be kept, which is 0 if the window keeps none.
func (u *update) getKeptHorizon() int64 {
	// The newest quarter still takes commits, and is not compacted yet.
	horizon := min(u.keptHorizon, clipToPast(plan.TimeRange{Min: u.start, Max: u.bounds.Max}, time.Now())/4*3)
	if u.set.alignment >= widths[0] || horizon < minKeptHorizon || horizon/keptMoveCount < u.startMove || u.Plan.ListInputFields() == nil {
		return 0
	}
	return horizon
}

// restrictSet removes what the window has passed. Kept rows stay for a while, since the start of another client may be earlier.
func (u *update) restrictSet() {
	u.bounds.Min = u.set.findRetainedStart(u.start, min(clockTolerance, u.keptHorizon/4))
	u.set.restrictRange(u.bounds)
}

// findAllowedRange returns the times whose rows a step may keep if it begins with a gap. They are empty unless the window is likely
// to slide. They depend on the clock, so a step computes them once.
func (u *update) findAllowedRange() plan.TimeRange {
	if horizon := u.getKeptHorizon(); horizon > 0 && !u.isDivision && (u.startMove > 0 || isLikelyToSlide(u.bounds, time.Now())) {
		return plan.TimeRange{Min: u.start, Max: u.start + horizon - 1}
	}
	return plan.TimeRange{Min: 1}
}

func (u *update) hasGapToExtend(allowed plan.TimeRange) bool {
	return allowed.Min <= allowed.Max && (len(u.set.spans) == 0 || u.set.spans[0].Min > u.bounds.Min)
}

// listNeededRanges returns the gaps of u.set, with those that keepRowsAtGap may add.
func (u *update) listNeededRanges(allowed plan.TimeRange) []plan.TimeRange {
	set := u.set
	if u.hasGapToExtend(allowed) {
		set = set.clone()
		set.removeRange(allowed)
	}
	return set.listGaps(u.bounds)
}

// keepRowsAtGap extends a gap at the start and sets u.kept, so that the next refreshes do not scan the same row groups again.
func (u *update) keepRowsAtGap(allowed plan.TimeRange, files []catalogclient.File) {
	if !u.hasGapToExtend(allowed) {
		return
	}
	gapDuration := clipToPast(u.set.listGaps(u.bounds)[0], time.Now())
	duration := max(subtractSaturating(findFileEnd(files, allowed), allowed.Min)/waitedDivisor, minRefreshDuration, min(gapDuration/4, minFillDuration))
	if kept := u.set.findKeptRange(addSaturating(allowed.Min, gapDuration+1)); gapDuration < duration && kept.Min <= kept.Max {
		allowed.Max = min(allowed.Max, kept.Min-1) // The start has moved backward.
	} else if duration = min(duration, allowed.Max-allowed.Min); duration > 0 {
		allowed.Max = findRoundestTime(allowed.Min+duration/4*3, allowed.Min+duration) - 1
	}
	u.kept = newKeptSpan(allowed, countKeptLeaves(u.set, u.maxLeafBytes))
	u.set.removeRange(allowed)
}

// countKeptLeaves returns the number of leaves for a kept range of set, so that they take about half of maxBytes.
func countKeptLeaves(set *sliceSet, maxBytes int64) int {
	return int(min(max(maxBytes/2/set.estimateLeafSize(), minKeptLeafCount), maxKeptLeafCount))
}

func newKeptSpan(bounds plan.TimeRange, leafCount int) plan.GridSpan {
	width := chooseWidth(bounds, leafCount)
	return plan.GridSpan{TimeRange: bounds, Width: width, RowWidth: chooseWidth(plan.TimeRange{Max: width}, leafCount)}
}

// findFileEnd returns the time at which enough of files have ended for a division from allowed.Min, or else allowed.Max. It may be
// later than that. It ignores the files' oldest times, since one late event moves those.
func findFileEnd(files []catalogclient.File, allowed plan.TimeRange) int64 {
	minEnd, rowCount := addSaturating(allowed.Min, minDivisionDuration), int64(0)
	files = slices.DeleteFunc(slices.Clone(files), func(file catalogclient.File) bool { return file.MaxTime < minEnd || file.MinTime > allowed.Max })
	slices.SortFunc(files, func(a, b catalogclient.File) int { return cmp.Compare(a.MaxTime, b.MaxTime) })
	for index := range files {
		if rowCount += files[index].RowCount; rowCount >= minDivisionRowCount {
			return files[index].MaxTime
		}
	}
	return allowed.Max
}

// findRoundestTime returns the time from earliest to latest that is a multiple of the greatest width, or else latest. It is the edge of
// the most cells, and panels that choose from slightly different times mostly get the same.
func findRoundestTime(earliest, latest int64) int64 {
	for _, width := range slices.Backward(widths) {
		if time := getAlignedCell(latest, width).Min; time >= earliest {
			return time
		}
	}
	return latest
}

// findRowsToKeep returns the times after the kept rows that horizon allows, if their division is due.
func (s *sliceSet) findRowsToKeep(start, horizon int64) (allowed plan.TimeRange, isDue bool) {
	allowed = plan.TimeRange{Min: s.findKeptRange(start).Max + 1, Max: start + horizon - 1}
	return allowed, allowed.Min-start < min(max(horizon/8, minDivisionLead), maxDivisionLead, horizon/3)
}

// chooseDivisionRange returns the first part of u.bounds whose rows it keeps. windowWidth is that of the widest cells that the window's range can have.
func (u *update) chooseDivisionRange(ctx context.Context, windowWidth int64) (plan.TimeRange, error) {
	allowed := u.bounds
	files, err := u.listFiles(ctx, []plan.TimeRange{allowed})
	if err != nil {
		return allowed, err
	}
	earliest, latest := allowed.Min+(allowed.Max-allowed.Min)/2+1, allowed.Max+1
	if fileEnd := findFileEnd(files.Files, allowed); fileEnd < allowed.Max {
		earliest, latest = fileEnd+1, min(getAlignedCell(fileEnd, windowWidth).Max, allowed.Max)+1
	}
	return plan.TimeRange{Min: allowed.Min, Max: findRoundestTime(earliest, latest) - 1}, nil
}

// divideGap returns the spans that cover gap. REQUIRES: gap does not start before u.kept.
func (u *update) divideGap(gap plan.TimeRange) (grid plan.Grid) {
	r := u.resolution
	if kept := u.kept; kept.RowWidth != 0 && kept.Overlaps(gap) {
		if kept.TimeRange = kept.Intersect(gap); kept.Max == gap.Max {
			return plan.Grid{kept}
		}
		grid, gap.Min, r.bounds.Min = plan.Grid{kept}, kept.Max+1, kept.Max+1
	}
	if u.width != 0 {
		return append(grid, plan.GridSpan{TimeRange: gap, Width: u.width})
	}
	return append(grid, r.divideGap(u.set, gap)...)
}

// CountBatchFiles returns the length of the prefix of files that a scan of members reads before it spills their rows. It is positive if files is not empty.
func CountBatchFiles(members []*plan.Plan, files []catalogclient.File) int {
	kept := plan.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}
	for _, member := range members {
		for _, covered := range member.Grid {
			if covered.RowWidth != 0 {
				kept = kept.Extend(covered.TimeRange)
			}
		}
	}
	var rowCount float64
	for index := 0; index < len(files) && kept.Min <= kept.Max; index++ {
		// A file's times before the range may be those of a few late events.
		file := [1]catalogclient.File{files[index]}
		if file[0].MinTime = max(file[0].MinTime, kept.Min); file[0].MinTime <= file[0].MaxTime {
			rowCount += estimateRowCount(file[:], kept)
		}
		if rowCount > maxBatchRowCount && index > 0 {
			return index
		}
	}
	return len(files)
}
