package queryapi

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// newSpan returns a span whose ID is unique only within its trace. A parent of 0 makes a root.
func newSpan(trace, id, parent int, service, kind, status string, durationMS any) fields {
	span := fields{"trace_id": fmt.Sprintf("%032x", trace), "span_id": fmt.Sprintf("%016x", id), "service": service, "kind": kind, "status.code": status, "duration_ms": durationMS}
	if parent != 0 {
		span["parent_span_id"] = fmt.Sprintf("%016x", parent)
	}
	return span
}

func (f *queryFixture) getServiceMap(where string) api.ServiceMap {
	f.t.Helper()
	return callQueryEndpoint[api.ServiceMap](f, 200, "/v1/service-map", api.ServiceMapRequest{
		EventFilter: api.EventFilter{Where: where, TimeRange: api.TimeRange{Start: new(time.Unix(100, 0)), End: new(time.Unix(110, 0))}},
	})
}

func formatServiceMap(reply api.ServiceMap) (lines []string) {
	for _, service := range reply.Services {
		lines = append(lines, fmt.Sprintf("%s %d %d", service.Name, service.Requests, service.Errors))
	}
	for _, call := range reply.Calls {
		lines = append(lines, fmt.Sprintf("%s>%s %d %d", call.Caller, call.Callee, call.Requests, call.Errors))
	}
	return lines
}

func TestServiceMapCountsRequestsAndCalls(t *testing.T) {
	f := newQueryFixture(t)
	require.Empty(t, formatServiceMap(f.getServiceMap("")))
	f.commitFields(tenant.Spans, 90, newSpan(3, 1, 0, "batch", "internal", "ok", 20_000))
	f.commitFields(tenant.Spans, 100,
		newSpan(1, 1, 0, "web", "server", "ok", 100), newSpan(1, 2, 1, "web", "client", "ok", 50), newSpan(1, 3, 2, "cart", "server", "ok", 40), newSpan(1, 4, 3, "it's", "", "ok", "fast"),
		newSpan(2, 1, 0, "web", "server", "ERROR", 900), newSpan(2, 2, 1, "web", "client", "error", 800), newSpan(3, 2, 1, "cart", "consumer", "ok", 5), newSpan(4, 2, 1, "cart", "server", "ok", 40))
	// The server's side of this call shares the ID of the client's.
	f.commitFields(tenant.Spans, 101, newSpan(2, 2, 1, "cart", "server", "error", 700), newSpan(2, 3, 2, "it's", "", "ok", "fast"))

	reply := f.getServiceMap("")
	require.Equal(t, []string{"cart 4 1", "it's 2 0", "web 2 1", "cart>it's 2 0", "web>cart 2 1", "batch>cart 1 0"}, formatServiceMap(reply))
	call := reply.Calls[1]
	require.Equal(t, []any{0.2, fmt.Sprintf("%032x", 1), fmt.Sprintf("%032x", 2), false}, []any{call.Rate, call.SlowTraceID, call.FailedTraceID, call.IsEstimated})
	require.InEpsilon(t, 40, *call.P99MS, 0.01, "a failed call has no part in the quantiles")
	require.Nil(t, reply.Calls[0].P50MS)
	require.Equal(t, []string{"the parents of 1 of 8 examined spans are not in the time range, so their calls are missing"}, reply.Warnings)

	require.Equal(t, []string{"cart 1 1", "web>cart 1 1"}, formatServiceMap(f.getServiceMap("service = 'cart' AND duration_ms > 100 -- a comment")))
	for _, request := range []map[string]any{{"where": "true) OR (true"}, {"where": "a ="}, {"start": "2020-01-01T00:00:00Z", "end": "2020-01-01T00:00:00Z"}} {
		callQueryEndpoint[any](f, 400, "/v1/service-map", request)
	}
}

func TestServiceMapReadsOtherNamesAndTypesOfIDs(t *testing.T) {
	f := newQueryFixture(t)
	f.commitFields(tenant.Spans, 100, fields{"traceId": "a", "spanId": "b", "parentSpanId": "", "service": "web"}, fields{"traceId": "a", "parentSpanId": "b"})
	f.commitFields(tenant.Spans, 100, fields{"trace_id": int64(1), "span_id": int64(2), "service": "web"}, fields{"trace_id": int64(1), "parent_span_id": int64(2)})
	reply := f.getServiceMap("")
	require.Equal(t, []string{"unknown 2 0", "web 2 0", "web>unknown 2 0"}, formatServiceMap(reply))
	require.Empty(t, reply.Warnings)
}

func TestServiceMapSamplesOnlyLargeStrata(t *testing.T) {
	defer func(count int64) { maxSampledSpanCount = count }(maxSampledSpanCount)
	maxSampledSpanCount = 4000
	t.Run("one time", func(t *testing.T) { checkSampledServiceMap(t, 0) })
	t.Run("distinct times", func(t *testing.T) { checkSampledServiceMap(t, time.Microsecond) })
}

func checkSampledServiceMap(t *testing.T, step time.Duration) {
	f := newQueryFixture(t)
	var spans []fields
	for trace := 1; trace <= 20_000; trace++ {
		spans = append(spans, newSpan(trace, 1, 0, []string{"mobile", "web", "web", "web"}[trace%4], "server", "ok", 9))
		spans = append(spans, newSpan(trace, 2, 1, "cart", "server", map[bool]string{true: "error", false: "ok"}[trace%5000 == 1], 5))
	}
	var events []batch.Event
	for index, span := range append(spans, newSpan(7, 3, 2, "fraud", "server", "ok", 1)) {
		span["sequence"] = int64(index)
		events = append(events, batch.Event{Time: int64(100*time.Second + time.Duration(index)*step), Fields: span})
	}
	f.storage.Commit(t, f.getStream(tenant.Spans), events)
	reply := f.getServiceMap("")
	lines := formatServiceMap(reply)
	require.Len(t, lines, 7)
	require.Equal(t, step > 0, reply.Stats.RowsScanned <= 5*int64(len(events)), "only spans with equal times need the second sample")
	require.Equal(t, []string{"cart 20000 4", "web 15000 0", "mobile 5000 0", "fraud 1 0", "cart>fraud 1 0"}, slices.Delete(lines, 4, 6))
	require.InEpsilon(t, 15_000, reply.Calls[0].Requests, 0.03)
	require.InEpsilon(t, 5_000, reply.Calls[1].Requests, 0.09)
	require.Equal(t, []any{int64(4), true, false}, []any{reply.Calls[0].Errors, reply.Calls[0].IsEstimated, reply.Calls[2].IsEstimated})
}

func TestServiceMapOmitsTheSmallestOfTooManyServices(t *testing.T) {
	f := newQueryFixture(t)
	spans := []fields{newSpan(1, 1, 0, "a", "server", "ok", 1)}
	for index := range maxMappedServiceCount + 10 {
		spans = append(spans, newSpan(1, index+2, 1, fmt.Sprint("s", index), "server", "ok", 1))
	}
	f.commitFields(tenant.Spans, 100, spans...)
	reply := f.getServiceMap("")
	require.Equal(t, []int{maxMappedServiceCount, maxMappedServiceCount - 1, 1}, []int{len(reply.Services), len(reply.Calls), len(reply.Warnings)})
}
