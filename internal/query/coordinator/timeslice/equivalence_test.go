package timeslice_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/coordinator/timeslice"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random tests")
	seedCount = flag.Uint64("seed-count", 12, "the number of seeds of the random tests")
)

// panelStatements has a panel of each kind. RANGE stands for the bounds of _time.
var panelStatements = []string{
	"SELECT count(*), sum(sequence), min(_time), max(_time) FROM logs WHERE RANGE",
	"SELECT time_bucket(INTERVAL '1 minute', _time), service, count(*) FROM logs WHERE RANGE GROUP BY 1, 2 ORDER BY 1, 2",
	"SELECT service, count(*) FILTER (WHERE has_token(message, 'timeout')) / count(*), count(duration), max(length(message)) FROM logs WHERE RANGE GROUP BY 1",
	"SELECT user, count(*) AS n FROM logs WHERE RANGE AND duration > 100 GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5",
	"SELECT service, approx_quantile(duration, 0.9), median(duration), avg(duration) FROM logs WHERE RANGE GROUP BY 1",
	"SELECT count(DISTINCT user), approx_count_distinct(sequence), arg_max(service, sequence) FROM logs WHERE RANGE AND message LIKE '%done'",
	"SELECT * FROM logs WHERE RANGE AND has_token(message, 'timeout') ORDER BY _time DESC LIMIT 10",
	"SELECT _time, sequence FROM logs WHERE RANGE AND user = 7 ORDER BY _time DESC LIMIT 6 OFFSET 1",
	"SELECT * FROM logs WHERE RANGE AND duration < 1000 ORDER BY duration DESC, sequence LIMIT 3",
	"SELECT sequence FROM logs WHERE RANGE AND user = 9",
	"SELECT DISTINCT service, user % 3 FROM logs WHERE RANGE ORDER BY 1, 2",
	"SELECT max(n), count(*) FROM (SELECT user, count(*) AS n FROM logs WHERE RANGE GROUP BY 1)",
	"SELECT service, count(*) FROM logs WHERE RANGE AND user IN (SELECT user FROM logs WHERE RANGE AND duration < 5) GROUP BY 1",
	"DESCRIBE logs WHERE RANGE",
	"SELECT user % 2, count(DISTINCT service), min(duration), arg_min(message, _time), count(absent) FROM logs WHERE RANGE GROUP BY 1",
}

// panel is a statement with a way to state its range.
type panel struct {
	sql string
	// A window of 0 has no start. The end is lag before now, unless isOpen is set.
	window, bucket, lag time.Duration
	isOpen              bool
	// rangeStyle is 0 for the request, 1 for literals and 2 for now().
	rangeStyle int
}

func pick[T any](x *testTable, choices ...T) T { return choices[x.random.IntN(len(choices))] }

func drawPanel(x *testTable, sql string) panel {
	return panel{
		sql: sql, window: pick(x, 0, 40*time.Second, 90*time.Second, 15*time.Minute, time.Hour, 6*time.Hour, 7*24*time.Hour), isOpen: x.random.IntN(2) == 0,
		bucket: pick(x, 1, 1, 10*time.Second, time.Minute, time.Hour), lag: pick(x, 0, 0, 0, 30*time.Second, 10*time.Minute), rangeStyle: x.random.IntN(3),
	}
}

// newRequest returns the panel's query from a client whose clock is behind by skew.
func (p panel) newRequest(skew time.Duration) *queryclient.Request {
	request, now := newRequest("", 0), time.Now()
	end := now.Add(-p.lag - skew)
	start := end.Add(-p.window).Truncate(p.bucket)
	request.Query.Start = nil
	conditions := []string{"true"}
	addBound := func(operator string, bound time.Time, member **int64) {
		switch p.rangeStyle {
		case 0:
			*member = new(bound.UnixNano())
		case 1:
			conditions = append(conditions, fmt.Sprintf("_time %s '%s'", operator, bound.UTC().Format(time.RFC3339Nano)))
		default:
			conditions = append(conditions, fmt.Sprintf("_time %s now() - INTERVAL '%d milliseconds'", operator, now.Sub(bound).Milliseconds()))
		}
	}
	if p.window > 0 {
		addBound(">=", start, &request.Query.Start)
	}
	if !p.isOpen {
		addBound("<", end, &request.Query.End)
	}
	request.Query.SQL = strings.ReplaceAll(p.sql, "RANGE", strings.Join(conditions, " AND "))
	return request
}

// tableChanges applies random changes to a table.
type tableChanges struct {
	*testTable
	// hidden has the files that a lowered retention has removed, and backup those of an earlier snapshot.
	hidden, backup []catalogclient.File
}

func (c *tableChanges) commitRandomEvents() {
	switch c.random.IntN(8) {
	case 0: // Late events, or the replay of a quarantined request.
		c.commitEvents(1+c.random.IntN(20), 0, pick(c.testTable, time.Minute, time.Hour, 8*24*time.Hour))
	case 1: // A clock that is ahead.
		c.commitEvents(1+c.random.IntN(5), -pick(c.testTable, time.Minute, 400*24*time.Hour), time.Second)
	default:
		c.commitEvents(1+c.random.IntN(60), 0, 12*time.Second)
	}
}

func (c *tableChanges) compactRandomFiles() {
	files := c.storage.GetFiles(logs)
	if c.random.IntN(2) == 0 {
		c.random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	}
	if count := min(len(files), 2+c.random.IntN(6)); count > 1 {
		c.storage.CompactFiles(c.t, logs, files[len(files)-count:])
	}
}

func (c *tableChanges) applyRandomChange() {
	files := c.storage.GetFiles(logs)
	slices.SortFunc(files, func(a, b catalogclient.File) int { return int(a.NewestRevision - b.NewestRevision) })
	switch choice := c.random.IntN(40); {
	case choice < 8:
		c.compactRandomFiles()
	case choice < 11 && len(files) > 0: // Routine expiry.
		c.storage.ExpireFile(logs, files[0])
	case choice == 11: // A lowered retention.
		for _, file := range files[:c.random.IntN(len(files)+1)] {
			c.storage.ExpireFile(logs, file)
			c.hidden = append(c.hidden, file)
		}
	case choice == 12: // A raised retention.
		for _, file := range c.hidden {
			c.storage.AddFile(logs, file)
		}
		c.hidden = nil
	case choice == 13:
		c.backup = files
	case choice == 14 && c.backup != nil:
		c.storage.Restore(logs, slices.Clone(c.backup))
		c.hidden = nil
	case choice < 19:
		c.compactRandomFiles()
		c.storage.ForgetCommits()
	case choice < 22:
		c.replaceWorkers()
	case choice == 22:
		c.corruptCheckpoints(1 + c.random.IntN(2))
		c.replaceWorkers()
	}
}

func runSeeds(t *testing.T, test func(*tableChanges)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			timeslice.SetFirstStepRowCount(t, []int64{30, 400, 1 << 20}[seed%3])
			// The smaller caches merge leaves, evict windows and bypass some.
			config := defaultConfig
			config.CacheBytes = []int64{256 << 20, 256 << 20, 4 << 20, 512 << 10}[seed%4]
			// The smaller spill files shorten the kept ranges, and fail writes.
			config.SpillBytes = []int64{256 << 20, 64 << 10, 256 << 20, 1 << 20, 256 << 20}[seed%5]
			if seed%6 != 0 {
				timeslice.ScaleKeptRows(t, 50)
			}
			if seed%7 < 3 {
				timeslice.WidenKeptLeaves(t)
			}
			runWithTable(t, seed, config, func(x *testTable) {
				x.commitHistory(8*24*time.Hour, 6, 100)
				x.commitHistory(2*time.Hour, 6, 100)
				test(&tableChanges{testTable: x})
			})
		})
	}
}

func TestCachedAnswersEqualUncachedOnesWhileTheTableChanges(t *testing.T) {
	runSeeds(t, func(c *tableChanges) {
		var panels []panel
		for range 5 {
			sql := pick(c.testTable, panelStatements...)
			panels = append(panels, drawPanel(c.testTable, sql), drawPanel(c.testTable, sql))
		}
		var reusedCount int64
		for range 40 {
			for range c.random.IntN(4) {
				c.commitRandomEvents()
			}
			c.applyRandomChange()
			for index := range panels {
				if c.random.IntN(40) == 0 {
					panels[index] = drawPanel(c.testTable, panels[index].sql) // A zoom.
				}
				if c.random.IntN(5) > 0 {
					reusedCount += c.checkQuery(panels[index].newRequest(pick(c.testTable, 0, 0, 0, 15*time.Second))).Stats.FilesCached
				}
			}
			time.Sleep(pick[time.Duration](c.testTable, 1, 10, 10, 10, 70, 1200)*time.Second + time.Duration(c.random.IntN(2)*c.random.IntN(1e9)))
		}
		require.Positive(c.t, reusedCount)
	})
}

// Here the table also changes between the listings of a query, and several clients refresh each panel at once.
func TestConcurrentRefreshesEachReadOneSnapshot(t *testing.T) {
	statements := []string{sumSQL, "SELECT sum(n), sum(total) FROM (SELECT service, count(*) AS n, sum(sequence) AS total FROM logs GROUP BY 1)"}
	runSeeds(t, func(c *tableChanges) {
		var mutex sync.Mutex // guards c and eventCounts
		eventCounts := map[int64]int64{}
		c.storage.AfterList = func(context.Context) error {
			mutex.Lock()
			defer mutex.Unlock()
			if choice := c.random.IntN(12); choice == 0 {
				c.compactRandomFiles()
			} else if choice < 3 {
				c.commitRandomEvents()
			}
			snapshot, err := c.storage.WaitForIngest(c.t.Context(), owner.Ref())
			eventCounts[snapshot] = c.eventCount
			return err
		}
		first, _ := c.storage.WaitForIngest(c.t.Context(), owner.Ref())
		eventCounts[first] = c.eventCount
		for range 10 {
			var group sync.WaitGroup
			for index := range 6 {
				group.Go(func() {
					response, err := c.cluster.Query(c.t.Context(), newRequest(statements[index%2], 30*24*time.Hour))
					mutex.Lock()
					defer mutex.Unlock()
					if err != nil {
						assert.ErrorContains(c.t, err, "were compacted while the query listed them")
					} else {
						count := eventCounts[response.Snapshot]
						assert.Equal(c.t, fmt.Sprintf("[[%d,%d]]", count, count*(count-1)/2), string(response.Result.Rows))
					}
				})
			}
			group.Wait()
			time.Sleep(10 * time.Second)
		}
	})
}

func TestCompactionBetweenTheListingsOfTwoGapsLosesNoEvent(t *testing.T) {
	runWithTable(t, 1, defaultConfig, func(x *testTable) {
		x.commitHistory(6*time.Hour, 6, 100)
		newPastRequest := func(window, lag time.Duration) *queryclient.Request {
			return panel{sql: panelStatements[0], window: window, bucket: 1, lag: lag}.newRequest(0)
		}
		x.fillWindow(newPastRequest(2*time.Hour, 2*time.Hour))
		compact := sync.OnceFunc(func() { x.storage.Compact(x.t, logs) })
		x.storage.AfterList = func(context.Context) error {
			compact()
			return nil
		}
		require.Positive(x.t, x.checkQuery(newPastRequest(6*time.Hour, 0)).Stats.FilesCached)
	})
}
