package queryapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/query/pattern"
)

const (
	defaultPatternLimit = 100
	maxPatternLimit     = 1000
	// maxCandidatePatterns bounds the gateway's work. They are the most frequent of both ranges together.
	maxCandidatePatterns = 10_000
)

func (q *API) handlePatterns(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.PatternsRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	limit, err := resolveLimit(body.Limit, defaultPatternLimit, maxPatternLimit)
	if err != nil {
		return err
	}
	query, err := newPatternQuery(caller, body)
	if err != nil {
		return err
	}
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	rows, response, err := q.runFilterQuery(r.Context(), query, 5, memory)
	if err != nil {
		return err
	}
	reply := api.PatternsResponse{Patterns: make([]api.Pattern, len(rows))}
	for index, row := range rows {
		p := &reply.Patterns[index]
		for column, target := range []any{&p.Pattern, &p.Count, &p.BaselineCount, &reply.Count, &reply.BaselineCount} {
			if err := json.Unmarshal(row[column], target); err != nil {
				return fmt.Errorf("decode row of patterns: %w", err)
			}
		}
	}
	if !body.Exact && len(rows) > 0 {
		reply.Patterns = pattern.Merge(reply.Patterns)
	}
	pattern.Sort(&reply)
	reply.Patterns, reply.Stats = reply.Patterns[:min(limit, len(reply.Patterns))], summarizeQueries(start, response)
	return writeChargedJSON(w, reply)
}

// newPatternQuery counts each range in a subquery of its own, so that the time between them is not scanned.
func newPatternQuery(caller auth.Caller, body api.PatternsRequest) (*filterQuery, error) {
	item := "coalesce(message, msg, log, body, name)::VARCHAR"
	if body.Field != "" {
		item = quoteSQL(body.Field, `"`) + "::VARCHAR"
	}
	if !body.Exact {
		item = "log_pattern(" + item + ")"
	}
	counts := "SELECT item, count(*) AS n, 0 AS baseline FROM items WHERE item IS NOT NULL" + formatTimeBounds(body.TimeRange) + " GROUP BY item"
	err := checkTimeRange(body.TimeRange)
	if body.Baseline != nil {
		counts += " UNION ALL SELECT item, 0, count(*) FROM items WHERE item IS NOT NULL" + formatTimeBounds(*body.Baseline) + " GROUP BY item"
		err = errors.Join(err, checkTimeRange(*body.Baseline))
	}
	if body.TimeRange = (api.TimeRange{}); err != nil {
		return nil, err
	}
	return newFilterQuery(caller, "WITH items(item, _time) AS (SELECT "+item+", _time FROM", body.EventFilter,
		fmt.Sprintf(`) SELECT item, sum(n), sum(baseline), sum(sum(n)) OVER (), sum(sum(baseline)) OVER ()
			FROM (%s) GROUP BY item ORDER BY sum(n + baseline) DESC LIMIT %d`, counts, maxCandidatePatterns), body.ReadOptions)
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
