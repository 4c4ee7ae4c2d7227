package segment

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	dayDuration = int64(24 * time.Hour)
	// maxUnsplitDuration is the longest row group that belongs to one day as a whole, so that a merge across midnight still copies it.
	// A merge of up to a day more is not split at all.
	maxUnsplitDuration = uint64(6 * time.Hour)
	// A file of fewer than minDayRowCount rows costs a query more than reading them with the next day.
	minDayRowCount = 8 << 10
	// maxDayRangeCount bounds the files that one merge adds to the catalog.
	maxDayRangeCount = 128
)

// DayRange is an inclusive range of UTC days, counted from the Unix epoch.
type DayRange struct {
	First, Last int64
}

func (r DayRange) containsDay(day int64) bool { return r.First <= day && day <= r.Last }

// getDay returns the number of the UTC day in the middle of two times in Unix nanoseconds. Day 0 includes the day before the epoch.
func getDay(minTime, maxTime int64) int64 { return (minTime/2 + maxTime/2) / dayDuration }

// findDay returns the day to which all rows of g belong, or false if each belongs to the day of its own time.
func (g *RowGroup) findDay() (int64, bool) {
	return getDay(g.MinTime, g.MaxTime), timeRange{g.MinTime, g.MaxTime}.getDuration() <= maxUnsplitDuration
}

// SplitDays returns the values of [MergeOptions.Days] that give each day of late or backfilled events a file of its own. Every row of
// inputs is in exactly one of them, and none is empty. Days with few rows share a range.
func (m *Merger) SplitDays(ctx context.Context, inputs []Input) ([]DayRange, error) {
	groups, err := m.openRemainingRows(ctx, inputs)
	if err != nil {
		return nil, err
	}
	rowCounts := map[int64]int{}
	for _, group := range groups {
		if day, isWhole := group.findDay(); isWhole {
			rowCounts[day] += group.countRows()
			continue
		}
		times, err := m.decodeTimes(ctx, &group)
		if err != nil {
			return nil, err
		}
		for _, value := range times {
			rowCounts[getDay(value, value)]++
		}
	}
	ranges, remainingCount, rangeRowCount := []DayRange{{math.MinInt64, math.MaxInt64}}, sumRowCounts(groups), 0
	minRowCount := max(minDayRowCount, 1+remainingCount/maxDayRangeCount)
	for _, day := range slices.Sorted(maps.Keys(rowCounts)) {
		rangeRowCount, remainingCount = rangeRowCount+rowCounts[day], remainingCount-rowCounts[day]
		if min(rangeRowCount, remainingCount) >= minRowCount {
			ranges[len(ranges)-1].Last = day
			ranges, rangeRowCount = append(ranges, DayRange{day + 1, math.MaxInt64}), 0
		}
	}
	return ranges, nil
}

// NeedsDaySplit reports whether [Merger.SplitDays] is worth calling for rowCount rows from minTime to maxTime.
func NeedsDaySplit(rowCount, minTime, maxTime int64) bool {
	return rowCount >= 2*minDayRowCount && timeRange{minTime, maxTime}.getDuration() > uint64(dayDuration)+maxUnsplitDuration
}

// selectDays returns the rows of groups that belong to days.
func (m *Merger) selectDays(ctx context.Context, groups []inputRowGroup, days DayRange) (selected []inputRowGroup, err error) {
	for _, group := range groups {
		day, isWhole := group.findDay()
		first, last := getDay(group.MinTime, group.MinTime), getDay(group.MaxTime, group.MaxTime)
		if isWhole {
			first, last = day, day
		}
		if days.containsDay(first) && days.containsDay(last) {
			selected = append(selected, group)
		} else if first <= days.Last && last >= days.First {
			times, err := m.decodeTimes(ctx, &group)
			if err != nil {
				return nil, err
			}
			selected = appendSelection(selected, group, times, func(value int64) bool { return days.containsDay(getDay(value, value)) })
		}
	}
	if len(selected) == 0 {
		return nil, ErrNoRows
	}
	return selected, nil
}
