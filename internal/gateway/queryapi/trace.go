package queryapi

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/tenant"
)

// handleTrace returns the spans and logs of one trace. An unknown ID gives empty lists, since its
// events may not be visible yet.
func (q *API) handleTrace(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	timeRange, options, err := parseTraceParameters(r.URL.Query())
	if err != nil {
		return err
	}
	tableNames := selectTraceTables(r.URL.Query(), caller)
	traceID := r.PathValue("id")
	// The same search opens the trace's logs in the web UI.
	search := `trace_id:"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(traceID) + `"`
	var (
		events    = [2][]api.Event{{}, {}}
		responses [2]*queryclient.Response
		warnings  [2][]string
	)
	group, ctx := errgroup.WithContext(r.Context())
	for i, table := range tableNames {
		if table == "" {
			continue
		}
		memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
		defer memory.release()
		group.Go(func() error {
			// Without ORDER BY and LIMIT, all files are searched at once.
			filter := api.EventFilter{Table: table, Search: search, TimeRange: timeRange}
			query, err := newFilterQuery(caller, "SELECT * FROM", filter, "", options)
			if err != nil {
				return err
			}
			// An earlier release would search only the field trace_id, and silently omit events.
			query.IsPaired, query.MinCoordinatorVersion = !slices.Contains(tableNames[:], ""), release.ClusterVersion3
			warnings[i], err = truncateOnOverflow(query, "_time", "earliest "+[]string{"spans", "logs"}[i], func() (err error) {
				events[i], responses[i], err = q.listEvents(ctx, query, memory)
				return err
			})
			if warnings[i] == nil {
				slices.Reverse(events[i]) // The default order is newest first.
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return q.writeEventReply(r.Context(), w, caller.Tenant, func() any {
		// The search also finds a span of another trace whose text mentions this one.
		normalizedID := convention.TraceID.Normalize(value.NewString(traceID))
		spans := slices.DeleteFunc(annotateEvents(events[0]), func(span api.Event) bool {
			return span.Annotation.TraceIDField != "" && span.Annotation.TraceID != normalizedID
		})
		return api.TraceResponse{
			TraceID: traceID, Spans: spans, Logs: annotateEvents(events[1]),
			Warnings: slices.Concat(warnings[:]...), Stats: summarizeQueries(start, slices.DeleteFunc(responses[:], func(response *queryclient.Response) bool { return response == nil })...),
		}
	})
}

// selectTraceTables returns the tables with the spans and with the logs. If the caller may read only one of them, and the other is a
// default, that name is empty.
func selectTraceTables(parameters url.Values, caller auth.Caller) (names [2]string) {
	for index, table := range []tenant.Table{tenant.Spans, tenant.Logs} {
		if names[index] = parameters.Get(table.String() + "_table"); names[index] == "" && caller.AllowedTables.Allows(table) {
			names[index] = table.String()
		}
	}
	if names == [2]string{} {
		names[0] = tenant.Spans.String() // Its query is refused.
	}
	return names
}

func parseTraceParameters(parameters url.Values) (timeRange api.TimeRange, options api.ReadOptions, err error) {
	for name := range parameters {
		text := parameters.Get(name)
		switch name {
		case "start":
			timeRange.Start = new(time.Time)
			err = timeRange.Start.UnmarshalText([]byte(text))
		case "end":
			timeRange.End = new(time.Time)
			err = timeRange.End.UnmarshalText([]byte(text))
		case "allow_stale":
			options.AllowStale, err = strconv.ParseBool(text)
		case "wait_for_ingest":
			options.WaitForIngest, err = strconv.ParseBool(text)
		case "no_cache":
			options.NoCache, err = strconv.ParseBool(text)
		case "min_snapshot":
			options.MinSnapshot, err = strconv.ParseInt(text, 10, 64)
		case "spans_table", "logs_table":
		default:
			err = errors.New("expected start, end, spans_table, logs_table, allow_stale, wait_for_ingest, no_cache or min_snapshot")
		}
		if err != nil {
			return timeRange, options, apierror.New(apierror.Invalid, codeInvalidQueryRequest, "parameter %.100q is not valid: %.300s", name, err.Error())
		}
	}
	return timeRange, options, nil
}
