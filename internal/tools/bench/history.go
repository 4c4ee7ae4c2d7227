package bench

import (
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// The history of a tenant is made of hard links. All tenants share one file for each period, table and rate, whose events have their
// true times. A tenant links it as often as its own rate needs. So it has the rows of a real history, in up to 11 times as many files,
// and for the oldest periods of large tenants in more.
const (
	// The rates of files, in events per second over all tables, are minHistoryRate times the powers of historyRateFactor.
	minHistoryRate, historyRateFactor = 2, 8
	// maxHistoryFileEvents is about the size at which compaction ends.
	maxHistoryFileEvents = 14_000_000
	halfHour             = 30 * time.Minute
)

var tableShares = map[tenant.Table]float64{tenant.Logs: 0.6, tenant.Spans: 0.3, tenant.Events: 0.1}

type historyFileKey struct {
	table tenant.Table
	rate  float64
	// start is in Unix nanoseconds.
	start  int64
	length time.Duration
}

// historyFile is a generated file, and what its events contain.
type historyFile struct {
	historyFileKey
	linkCounts map[*Tenant]int
	// batches is in the order of time. Only the times and the measures are set.
	batches  []Request
	measures [measureCount]int64
	// traceID is empty, or occurs in traceEventCount of the file's events and in no other file.
	traceID         string
	traceEventCount int
}

type historyLink struct {
	file  *historyFile
	count int
}

func (k historyFileKey) getEventCount() int {
	return int(math.Ceil(k.rate * tableShares[k.table] * k.length.Seconds()))
}

// getBounds returns the range of m over the file's events in a window that starts between earliestStart and latestStart.
func (f *historyFile) getBounds(m measure, earliestStart, latestStart int64) (lower, upper int64) {
	if f.batches[0].minTime >= latestStart {
		return f.measures[m], f.measures[m]
	}
	for _, batch := range slices.Backward(f.batches) {
		if batch.maxTime < earliestStart {
			break
		}
		if upper += batch.measures[m]; batch.minTime >= latestStart {
			lower += batch.measures[m]
		}
	}
	return lower, upper
}

// getPeriodLength returns the time that the file before periodEnd spans. As after compaction, the newest files have a minute, those
// of the last day half an hour, and older ones a day.
func getPeriodLength(periodEnd, historyEnd time.Time) time.Duration {
	switch age := historyEnd.Sub(periodEnd); {
	case age >= day && periodEnd.Equal(periodEnd.Truncate(day)):
		return day
	case age >= shortWindow && periodEnd.Equal(periodEnd.Truncate(halfHour)):
		return halfHour
	}
	return time.Minute
}

// planHistory returns the files that fill the windows up to end, which is a whole minute, and records each tenant's links. The files
// of one rate hold about eventsPerRate events, so those of higher rates cover less time.
func planHistory(windows map[*Tenant]time.Duration, rates map[*Tenant]float64, end time.Time, eventsPerRate int) (files []*historyFile) {
	filesByKey := map[historyFileKey]*historyFile{}
	for t, window := range windows {
		t.history = map[tenant.Table][]historyLink{}
		for periodEnd := end; end.Sub(periodEnd) < window; {
			length := getPeriodLength(periodEnd, end)
			start, fileRate := periodEnd.Add(-length), float64(minHistoryRate)
			maxRate := min(rates[t], float64(eventsPerRate)/end.Sub(start).Seconds(), maxHistoryFileEvents/length.Seconds())
			for fileRate*historyRateFactor <= maxRate {
				fileRate *= historyRateFactor
			}
			linkCount := max(int(math.Round(rates[t]/fileRate)), 1)
			for _, table := range Tables {
				key := historyFileKey{table, fileRate, start.UnixNano(), length}
				if filesByKey[key] == nil {
					filesByKey[key] = &historyFile{historyFileKey: key, linkCounts: map[*Tenant]int{}}
					files = append(files, filesByKey[key])
				}
				filesByKey[key].linkCounts[t] = linkCount
				t.history[table] = append(t.history[table], historyLink{filesByKey[key], linkCount})
			}
			periodEnd = start
		}
	}
	// The largest files take longest, so they start first.
	slices.SortFunc(files, func(a, b *historyFile) int { return b.getEventCount() - a.getEventCount() })
	return files
}
