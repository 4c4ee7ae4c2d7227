package queryapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	defaultServiceMapRange = time.Hour
	maxMappedServiceCount  = 500
	// maxSpanGroupCount bounds the rows of each query.
	maxSpanGroupCount = 20_000
	// parentLookback is how long before the time range the parent of a span can start.
	parentLookback = time.Minute
	// sampleKeyCount is the number of values of a sample key, a prime.
	sampleKeyCount = 1<<31 - 1

	serviceSQL = "coalesce(service::VARCHAR, 'unknown')"
	// durationSQL ignores a duration that is no number.
	durationSQL = "TRY_CAST(duration_ms AS DOUBLE)"
)

// maxSampledSpanCount bounds the spans whose parents one request looks up. It is half the limit of an IN subquery. Tests lower it.
var maxSampledSpanCount int64 = 50_000

// hasFailedSQL is [convention.HasFailed].
var hasFailedSQL = func() string {
	var conditions []string
	for _, name := range quoteNames(convention.StatusFields) {
		conditions = append(conditions, fmt.Sprintf("lower(%s::VARCHAR) = '%s'", name, convention.FailureStatus))
	}
	return "coalesce(" + strings.Join(conditions, " OR ") + ", false)"
}()

// The IDs are compared as they were sent. The functions such as event_span_id, which normalize them, cost 150 ns for each span,
// and a cast 50 ns.
var (
	traceIDSQL, spanIDSQL, parentIDSQL = formatAttributeSQL(convention.TraceID), formatAttributeSQL(convention.SpanID), formatAttributeSQL(convention.ParentSpanID)
	isRootSQL                          = fmt.Sprintf("coalesce(%[1]s = '', %[1]s IS NULL)", parentIDSQL)
)

func formatAttributeSQL(attribute *convention.Attribute) string {
	return "coalesce(" + strings.Join(quoteNames(attribute.Fields), ", ") + ")"
}

// sampleKey is an expression that is about uniform over the spans, with the format of a bound from 0 to sampleKeyCount.
type sampleKey struct {
	sql         string
	formatBound func(bound int64) string
}

var (
	// timeSampleKey is cheap, but takes all spans with one time or none of them.
	timeSampleKey = sampleKey{fmt.Sprintf("epoch_us(_time) %% %[1]d * 1327217885 %% %[1]d", sampleKeyCount), func(bound int64) string { return fmt.Sprint(bound) }}
	// idSampleKey costs over ten times as much.
	idSampleKey = sampleKey{fmt.Sprintf("md5(concat(%s, %s))", traceIDSQL, spanIDSQL), func(bound int64) string { return fmt.Sprintf("'%08xg'", 2*bound+1) }}
)

// spanStratum is a set of spans with one sampling rate. A service with few spans, or few failed ones, is so counted exactly beside large ones.
type spanStratum struct {
	service   string
	hasFailed bool
}

// spanGroup is a row of either query.
type spanGroup struct {
	spanStratum
	count        int64
	p50MS, p99MS *float64
	// isEntry and childCount belong to the query of services: the spans are requests by their kind, and so many have a parent.
	isEntry    bool
	childCount int64
	// caller and traceID belong to the query of calls. caller is nil if the parent is missing.
	caller  *string
	traceID string
}

// serviceMapper runs the queries of one request for a service map.
type serviceMapper struct {
	*API
	caller    auth.Caller
	request   api.ServiceMapRequest
	memory    *replyMemory
	reply     api.ServiceMap
	responses []*queryclient.Response
	// childCounts has the number of spans with a parent, for the services of the reply.
	childCounts map[spanStratum]int64
}

func (q *API) handleServiceMap(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	m := serviceMapper{API: q, caller: caller, memory: q.replyBudget.newMemory(caller.Tenant, reencodedFactor), childCounts: map[spanStratum]int64{}}
	defer m.memory.release()
	if err := httpapi.ReadJSON(r, &m.request); err != nil {
		return err
	}
	filter := &m.request.EventFilter
	filter.Table, filter.End = cmp.Or(filter.Table, tenant.Spans.String()), cmp.Or(filter.End, new(clock.Now().UTC()))
	filter.Start = cmp.Or(filter.Start, new(filter.End.Add(-defaultServiceMapRange)))
	if err := checkTimeRange(filter.TimeRange); err != nil {
		return err
	} else if !filter.Start.Before(*filter.End) {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, "start is %s: expected a time before end, %s", filter.Start.Format(time.RFC3339), filter.End.Format(time.RFC3339))
	}
	m.reply = api.ServiceMap{TimeRange: filter.TimeRange, Services: []api.Service{}, Calls: []api.ServiceCall{}}
	if err := m.listServices(r.Context()); err != nil {
		return err
	} else if err := m.listCalls(r.Context()); err != nil {
		return err
	}
	m.reply.Stats = summarizeQueries(start, m.responses...)
	return writeChargedJSON(w, m.reply)
}

// readGroups runs query, whose rows are the service, the failure, the count, two quantiles, and the two columns of listTargets.
func (m *serviceMapper) readGroups(ctx context.Context, query *filterQuery, listTargets func(*spanGroup) []any) ([]spanGroup, error) {
	query.Query.SQL += fmt.Sprintf(" ORDER BY 3 DESC LIMIT %d", maxSpanGroupCount)
	rows, response, err := m.runFilterQuery(ctx, query, 7, m.memory)
	if err != nil {
		return nil, err
	}
	groups := make([]spanGroup, len(rows))
	for index, row := range rows {
		g := &groups[index]
		for column, target := range append([]any{&g.service, &g.hasFailed, &g.count, &g.p50MS, &g.p99MS}, listTargets(g)...) {
			if err := json.Unmarshal(row[column], target); err != nil {
				return nil, fmt.Errorf("decode column %d of a group of spans: %w", column, err)
			}
		}
	}
	if len(rows) == maxSpanGroupCount {
		m.reply.Warnings = append(m.reply.Warnings, fmt.Sprintf("only the largest %d groups of spans are counted; narrow the search", maxSpanGroupCount))
	}
	response.Result.Rows = nil
	m.responses, m.request.MinSnapshot, m.request.WaitForIngest = append(m.responses, response), response.Snapshot, false
	return groups, nil
}

// addGroup adds count requests with the outcome and the durations of group to summary.
func (m *serviceMapper) addGroup(summary *api.RequestSummary, group spanGroup, count int64) {
	if !group.hasFailed || summary.Requests == 0 {
		summary.P50MS, summary.P99MS = group.p50MS, group.p99MS
	}
	if summary.Requests += count; group.hasFailed {
		summary.Errors += count
	}
	summary.Rate = float64(summary.Requests) / m.reply.End.Sub(*m.reply.Start).Seconds()
}

func formatSummarySQL(duration string) string {
	return fmt.Sprintf("count(*), approx_quantile(%[1]s, 0.5), approx_quantile(%[1]s, 0.99)", duration)
}

// listServices counts all spans, without a join. A span is a request if it is a root, or has the kind server or consumer. For a service
// without such a span, every span is one.
func (m *serviceMapper) listServices(ctx context.Context) error {
	query, err := newFilterQuery(m.caller, fmt.Sprintf("SELECT %s, %s, %s, coalesce(lower(kind::VARCHAR) IN ('server', 'consumer'), false) OR %s, count(*) FILTER (WHERE NOT %[4]s) FROM",
		serviceSQL, hasFailedSQL, formatSummarySQL(durationSQL), isRootSQL), m.request.EventFilter, "GROUP BY 1, 2, 6", m.request.ReadOptions)
	if err != nil {
		return err
	}
	groups, err := m.readGroups(ctx, query, func(g *spanGroup) []any { return []any{&g.isEntry, &g.childCount} })
	if err != nil {
		return err
	}
	hasEntries, services := map[string]bool{}, map[string]api.Service{}
	for _, group := range groups {
		hasEntries[group.service] = hasEntries[group.service] || group.isEntry
	}
	for _, group := range groups {
		if group.childCount > 0 {
			m.childCounts[group.spanStratum] += group.childCount
		}
		if service := services[group.service]; group.isEntry == hasEntries[group.service] {
			service.Name = group.service
			m.addGroup(&service.RequestSummary, group, group.count)
			services[group.service] = service
		}
	}
	m.reply.Services = slices.AppendSeq(m.reply.Services, maps.Values(services))
	slices.SortFunc(m.reply.Services, func(a, b api.Service) int {
		return cmp.Or(cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.Name, b.Name))
	})
	if len(services) > maxMappedServiceCount {
		m.reply.Warnings = append(m.reply.Warnings, fmt.Sprintf("the map has only the %d services with the most requests; narrow the search", maxMappedServiceCount))
		for _, omitted := range m.reply.Services[maxMappedServiceCount:] {
			delete(m.childCounts, spanStratum{omitted.Name, false})
			delete(m.childCounts, spanStratum{omitted.Name, true})
		}
		m.reply.Services = m.reply.Services[:maxMappedServiceCount]
	}
	return nil
}

// computeSampleSize returns the most spans that each stratum may add to the sample. The small strata leave their shares to the others.
func (m *serviceMapper) computeSampleSize() int64 {
	remainingCount := maxSampledSpanCount
	for index, count := range slices.Sorted(maps.Values(m.childCounts)) {
		if share := remainingCount / int64(len(m.childCounts)-index); count > share {
			return share
		}
		remainingCount -= count
	}
	return math.MaxInt64
}

// formatSampleSQL returns the condition that selects about sampleSize spans of each stratum.
func (m *serviceMapper) formatSampleSQL(key sampleKey, sampleSize int64) string {
	if sampleSize == math.MaxInt64 && len(m.reply.Warnings) == 0 {
		return "true"
	}
	cases := map[bool]string{}
	for _, service := range m.reply.Services {
		for _, hasFailed := range []bool{false, true} {
			bound := int64(sampleKeyCount)
			if count := m.childCounts[spanStratum{service.Name, hasFailed}]; count > sampleSize {
				bound = max(sampleSize*sampleKeyCount/count, 1)
			}
			cases[hasFailed] += fmt.Sprintf(" WHEN %s THEN %s", quoteSQL(service.Name, `'`), key.formatBound(bound))
		}
	}
	return fmt.Sprintf("%s < CASE WHEN %s THEN CASE %s%s END ELSE CASE %[3]s%[5]s END END", key.sql, hasFailedSQL, serviceSQL, cases[true], cases[false])
}

// sampleCalls groups a sample of the spans by their service and that of their parent. The join has at most the sample on each side. Of
// spans that share an ID, the later is the parent: it is the server's side of a call.
func (m *serviceMapper) sampleCalls(ctx context.Context, key sampleKey, sampleSize int64) ([]spanGroup, error) {
	filter := m.request.EventFilter
	table, err := findQueriedTable(m.caller, filter.Table)
	if err != nil {
		return nil, err
	}
	filter.Start = new(filter.Start.Add(-parentLookback))
	prefix := fmt.Sprintf("WITH _children(callee, failed, duration, trace, parent) AS (SELECT %s, %s, %s, %s, %s FROM", serviceSQL, hasFailedSQL, durationSQL, traceIDSQL, parentIDSQL)
	children := fmt.Sprintf("%s AND %s AND NOT %s)", formatTimeBounds(api.TimeRange{Start: m.request.Start}), m.formatSampleSQL(key, sampleSize), isRootSQL)
	parents := fmt.Sprintf(`_parents(trace, span, caller) AS (SELECT %s, %s, arg_max(%s, _time) FROM %s
		WHERE %[1]s IN (SELECT trace FROM _children) AND %[2]s IN (SELECT parent FROM _children) GROUP BY 1, 2)`, traceIDSQL, spanIDSQL, serviceSQL, table.FormatSQL())
	query, err := newFilterQuery(m.caller, prefix, filter, fmt.Sprintf(`%s, %s SELECT c.callee, c.failed, %s, p.caller, arg_max(c.trace::VARCHAR, coalesce(c.duration, 0))
		FROM _children c LEFT JOIN _parents p ON p.trace = c.trace AND p.span = c.parent GROUP BY 1, 2, 6`, children, parents, formatSummarySQL("c.duration")), m.request.ReadOptions)
	if err != nil {
		return nil, err
	}
	return m.readGroups(ctx, query, func(g *spanGroup) []any { return []any{&g.caller, &g.traceID} })
}

func sumStrata(groups []spanGroup) map[spanStratum]int64 {
	counts := map[spanStratum]int64{}
	for _, group := range groups {
		counts[group.spanStratum] += group.count
	}
	return counts
}

// isUndersampled reports whether groups has far fewer than sampleSize spans of a large stratum.
func (m *serviceMapper) isUndersampled(groups []spanGroup, sampleSize int64) bool {
	sampledCounts := sumStrata(groups)
	for key, count := range m.childCounts {
		if count > sampleSize && sampledCounts[key] < sampleSize/4 {
			return true
		}
	}
	return false
}

// listCalls scales the sample of each stratum to its exact count.
func (m *serviceMapper) listCalls(ctx context.Context) error {
	if len(m.childCounts) == 0 {
		return nil
	}
	sampleSize := m.computeSampleSize()
	groups, err := m.sampleCalls(ctx, timeSampleKey, sampleSize)
	if isPageTooLarge(err) || err == nil && m.isUndersampled(groups, sampleSize) {
		groups, err = m.sampleCalls(ctx, idSampleKey, sampleSize)
	}
	if err != nil {
		return err
	}
	sampledCounts, calls := sumStrata(groups), map[[2]string]api.ServiceCall{}
	var sampledCount, orphanCount int64
	for _, group := range groups {
		if sampledCount += group.count; group.caller == nil {
			orphanCount += group.count
		}
		if group.caller == nil || *group.caller == group.service {
			continue
		}
		key, count := [2]string{*group.caller, group.service}, group.count
		call := calls[key]
		if totalCount := m.childCounts[group.spanStratum]; totalCount > sampleSize {
			count, call.IsEstimated = int64(math.Round(float64(count)*float64(totalCount)/float64(sampledCounts[group.spanStratum]))), call.IsEstimated || sampledCounts[group.spanStratum] < totalCount
		}
		if call.Caller, call.Callee = key[0], key[1]; group.hasFailed {
			call.FailedTraceID = group.traceID
		} else {
			call.SlowTraceID = group.traceID
		}
		m.addGroup(&call.RequestSummary, group, count)
		calls[key] = call
	}
	m.reply.Calls = slices.AppendSeq(m.reply.Calls, maps.Values(calls))
	slices.SortFunc(m.reply.Calls, func(a, b api.ServiceCall) int {
		return cmp.Or(cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Callee, b.Callee))
	})
	const maxOrphanPercent = 5
	if 100*orphanCount > maxOrphanPercent*sampledCount {
		m.reply.Warnings = append(m.reply.Warnings, fmt.Sprintf("the parents of %d of %d examined spans are not in the time range, so their calls are missing", orphanCount, sampledCount))
	}
	return nil
}
