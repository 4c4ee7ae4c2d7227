package gateway

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/coordinator"
	"github.com/zorvane/zorvane/internal/tenant"
)

// handleTrace returns the spans and logs with one trace_id. An unknown ID gives empty lists, since its
// events may not be visible yet.
func (q *queryAPI) handleTrace(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	start := time.Now()
	timeRange, options, err := parseTraceParameters(r.URL.Query())
	if err != nil {
		return err
	}
	traceID := r.PathValue("id")
	var (
		events    [2][]api.Event
		responses [2]*coordinator.Response
	)
	group, ctx := errgroup.WithContext(r.Context())
	for i, table := range []tenant.Table{tenant.Spans, tenant.Logs} {
		group.Go(func() error {
			// Without ORDER BY and LIMIT, all files are searched at once.
			filter := api.EventFilter{Table: table.String(), Where: "trace_id = " + quoteSQL(traceID, `'`), TimeRange: timeRange}
			query, err := newFilterQuery(owner, "SELECT * FROM", filter, "", options)
			if err != nil {
				return err
			}
			query.IsPaired = true
			events[i], responses[i], err = q.listEvents(ctx, query)
			slices.SortStableFunc(events[i], func(a, b api.Event) int { return a.Time.Compare(b.Time) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, api.TraceResponse{TraceID: traceID, Spans: events[0], Logs: events[1], Stats: summarizeQueries(start, responses[:]...)})
}

func parseTraceParameters(parameters url.Values) (timeRange api.TimeRange, options api.ReadOptions, err error) {
	for name := range parameters {
		value := parameters.Get(name)
		switch name {
		case "start":
			timeRange.Start = new(time.Time)
			err = timeRange.Start.UnmarshalText([]byte(value))
		case "end":
			timeRange.End = new(time.Time)
			err = timeRange.End.UnmarshalText([]byte(value))
		case "allow_stale":
			options.AllowStale, err = strconv.ParseBool(value)
		case "no_cache":
			options.NoCache, err = strconv.ParseBool(value)
		case "min_snapshot":
			options.MinSnapshot, err = strconv.ParseInt(value, 10, 64)
		default:
			err = errors.New("expected start, end, allow_stale, no_cache or min_snapshot")
		}
		if err != nil {
			return timeRange, options, apierror.New(apierror.Invalid, codeInvalidQueryRequest, "parameter %.100q is not valid: %.300s", name, err.Error())
		}
	}
	return timeRange, options, nil
}
