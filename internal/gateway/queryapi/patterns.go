package queryapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/pattern"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	defaultPatternLimit = 100
	maxPatternLimit     = 1000
	// maxPatternRowCount bounds the rows of one query, and so the gateway's work.
	maxPatternRowCount = 10_000
	// maxLearningRoundCount bounds the samples of lines from which one request learns patterns.
	maxLearningRoundCount = 4
	// maxAppliedPatternBytes keeps a statement, which has the patterns once for each range, under its size limit.
	maxAppliedPatternBytes = 128 << 10
	// sampleOrder makes the first rows a uniform sample of the distinct lines.
	sampleOrder = "md5(item)"
)

// growthOrder is the order of pattern.Sort.
var growthOrder = fmt.Sprintf("(sum(n) + %[1]g) / (sum(baseline) + %[1]g) DESC, sum(n) DESC", pattern.GrowthOffset)

// newMergeSlots returns the scheduler of merges, which take up to seconds each and are outside the limits of the query workers. Busy
// tenants share a quarter of the processors, and the others use the reserved slots.
func newMergeSlots() *fairqueue.Scheduler {
	const credit = 200 * time.Millisecond
	return fairqueue.NewCPUScheduler(runtime.GOMAXPROCS(0)/4, credit)
}

// patternCounter runs the queries of one request for patterns.
type patternCounter struct {
	*API
	caller  auth.Caller
	request api.PatternsRequest
	memory  *replyMemory
	// appliedPatterns lists the patterns whose lines the workers count as one row, with their counts in the last sample.
	appliedPatterns []api.Pattern
	responses       []*queryclient.Response
}

func (q *API) handlePatterns(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	c := patternCounter{API: q, caller: caller, memory: q.replyBudget.newMemory(caller.Tenant, reencodedFactor)}
	defer c.memory.release()
	if err := httpapi.ReadJSON(r, &c.request); err != nil {
		return err
	}
	limit, err := resolveLimit(c.request.Limit, defaultPatternLimit, maxPatternLimit)
	if err = errors.Join(err, checkTimeRange(c.request.TimeRange)); err == nil && c.request.Baseline != nil {
		err = checkTimeRange(*c.request.Baseline)
	}
	if err != nil {
		return err
	}
	var reply api.PatternsResponse
	if c.request.Exact {
		reply, err = c.countRows(r.Context(), growthOrder, 0)
	} else {
		reply, err = c.countPatterns(r.Context())
	}
	if err != nil {
		return err
	}
	pattern.Sort(reply.Patterns)
	reply.Patterns, reply.Stats = reply.Patterns[:min(limit, len(reply.Patterns))], summarizeQueries(start, c.responses...)
	return writeChargedJSON(w, reply)
}

// countPatterns merges before it limits. While there are too many masked lines for one query, it learns patterns from a sample of
// them, and has the workers apply those.
func (c *patternCounter) countPatterns(ctx context.Context) (api.PatternsResponse, error) {
	for round, hasProgress := 0, true; ; round++ {
		order := sampleOrder
		if !hasProgress || round == maxLearningRoundCount {
			order = growthOrder
		}
		reply, err := c.countRows(ctx, order, 0)
		isComplete := err == nil && reply.PatternCount == int64(len(reply.Patterns))
		// Each further digit leaves a sixteenth of the distinct lines.
		const maxZeroDigitCount = 4
		for digitCount := 1; order == sampleOrder && isPageTooLarge(err) && digitCount <= maxZeroDigitCount; digitCount++ {
			reply, err = c.countRows(ctx, order, digitCount)
		}
		if err != nil {
			return reply, err
		}
		slot, err := c.mergeSlots.NewJob(c.caller.Tenant.ID, c.caller.Tenant.Limits.Weight).Acquire(ctx)
		if err != nil {
			return reply, err
		}
		if isComplete || order == growthOrder {
			defer slot.Release()
			return c.mergeLastRows(reply), nil
		}
		hasProgress = c.learnPatterns(reply.Patterns, slot)
	}
}

// learnPatterns updates c.appliedPatterns from sample, releases slot, and reports whether they shorten the sample.
func (c *patternCounter) learnPatterns(sample []api.Pattern, slot fairqueue.Slot) (hasProgress bool) {
	defer slot.Release()
	isSampled := map[string]bool{}
	for _, row := range sample {
		isSampled[row.Pattern] = true
	}
	// An applied pattern is one row among many, so most samples lack it.
	for _, applied := range c.appliedPatterns {
		if !isSampled[applied.Pattern] {
			sample = append(sample, applied)
		}
	}
	groups := pattern.Merge(sample, c.appliedPatterns)
	c.appliedPatterns = pattern.ListMergedPatterns(groups, maxAppliedPatternBytes)
	return len(groups) < len(sample)*9/10
}

// mergeLastRows replaces the rows of reply by their patterns.
func (c *patternCounter) mergeLastRows(reply api.PatternsResponse) api.PatternsResponse {
	if reply.PatternCount > int64(len(reply.Patterns)) {
		reply.Warnings = []string{fmt.Sprintf("%d distinct lines remain after merging, and only the first %d in the reply's order are counted; "+
			"narrow the search or the time range", reply.PatternCount, maxPatternRowCount)}
	}
	groups := pattern.Merge(reply.Patterns, c.appliedPatterns)
	reply.PatternCount += int64(len(groups) - len(reply.Patterns))
	reply.Patterns = pattern.SummarizeGroups(groups)
	return reply
}

// countRows returns the first counts of masked lines, applied patterns or values in order, with the number of all in PatternCount.
// It counts only the items whose hash starts with zeroDigitCount zeros.
func (c *patternCounter) countRows(ctx context.Context, order string, zeroDigitCount int) (reply api.PatternsResponse, err error) {
	query, err := c.newRangeQuery(c.request.TimeRange, "count(*) AS n, 0 AS baseline", zeroDigitCount)
	if err != nil {
		return reply, err
	}
	counts := query.Query.SQL
	if c.request.Baseline != nil {
		baseline, err := c.newRangeQuery(*c.request.Baseline, "0, count(*)", zeroDigitCount)
		if err != nil {
			return reply, err
		}
		counts += " UNION ALL " + baseline.Query.SQL
	}
	const prefix = "SELECT item, sum(n), sum(baseline), sum(sum(n)) OVER (), sum(sum(baseline)) OVER (), count(*) OVER () FROM ("
	query.whereOffset += len(prefix)
	query.Query.SQL = fmt.Sprintf("%s%s) WHERE item IS NOT NULL GROUP BY item ORDER BY %s LIMIT %d", prefix, counts, order, maxPatternRowCount)
	if c.appliedPatterns != nil {
		query.MinCoordinatorVersion = release.ClusterVersion3 // An earlier log_pattern takes no list of patterns.
	}
	rows, response, err := c.runFilterQuery(ctx, query, 6, c.memory)
	if err != nil {
		return reply, err
	}
	reply.Patterns = make([]api.Pattern, len(rows))
	for index, row := range rows {
		p := &reply.Patterns[index]
		for column, target := range []any{&p.Pattern, &p.Count, &p.BaselineCount, &reply.Count, &reply.BaselineCount, &reply.PatternCount} {
			if err := json.Unmarshal(row[column], target); err != nil {
				return reply, fmt.Errorf("decode row of patterns: %w", err)
			}
		}
	}
	response.Result.Rows = nil
	c.responses, c.request.MinSnapshot, c.request.WaitForIngest = append(c.responses, response), response.Snapshot, false
	return reply, nil
}

// newRangeQuery returns the subquery that counts the items of one range. The statement's own range cannot bound two of them, so the
// subquery redefines the tables, which bounds the subqueries in the client's predicate too.
func (c *patternCounter) newRangeQuery(timeRange api.TimeRange, counts string, zeroDigitCount int) (*filterQuery, error) {
	item := "coalesce(" + strings.Join(quoteNames(convention.MessageFields), ", ") + ")::VARCHAR"
	if c.request.Field != "" {
		item = quoteSQL(c.request.Field, `"`) + "::VARCHAR"
	}
	if c.appliedPatterns != nil {
		var texts []string
		for _, applied := range c.appliedPatterns {
			texts = append(texts, applied.Pattern)
		}
		item += ", " + quoteSQL(strings.Join(texts, "\n"), `'`)
	}
	if !c.request.Exact {
		item = "log_pattern(" + item + ")"
	}
	var tables []string
	for _, table := range c.caller.ListTables() {
		tables = append(tables, fmt.Sprintf("%[1]s AS (SELECT * FROM %[1]s WHERE true%s)", table.FormatSQL(), formatTimeBounds(timeRange)))
	}
	sample := ""
	if zeroDigitCount > 0 {
		sample = fmt.Sprintf(" WHERE starts_with(md5(item), '%s')", strings.Repeat("0", zeroDigitCount))
	}
	filter := c.request.EventFilter
	filter.TimeRange = api.TimeRange{}
	// The column list names the item, since the client's predicate would see an alias.
	return newFilterQuery(c.caller, fmt.Sprintf("(WITH %s, _items(item) AS (SELECT %s FROM", strings.Join(tables, ", "), item), filter,
		fmt.Sprintf(") SELECT item, %s FROM _items%s GROUP BY item)", counts, sample), c.request.ReadOptions)
}

func quoteNames(names []string) (quoted []string) {
	for _, name := range names {
		quoted = append(quoted, quoteSQL(name, `"`))
	}
	return quoted
}

// formatTimeBounds returns conjuncts to append to a WHERE clause.
func formatTimeBounds(timeRange api.TimeRange) (conjuncts string) {
	if timeRange.Start != nil {
		conjuncts = " AND _time >= " + formatTimeLiteral(*timeRange.Start)
	}
	if timeRange.End != nil {
		conjuncts += " AND _time < " + formatTimeLiteral(*timeRange.End)
	}
	return conjuncts
}

func formatTimeLiteral(t time.Time) string { return quoteSQL(t.UTC().Format(time.RFC3339Nano), `'`) }
