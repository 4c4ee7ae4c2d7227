package queryapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTraceIDMatchesItsNumber(t *testing.T) {
	t.Parallel()
	f := newQueryFixture(t)
	var events []batch.Event
	for _, traceID := range []any{int64(4815162342108151623), "4815162342108151623", int64(4815162342108151624)} {
		events = append(events, batch.Event{Time: 1, Fields: map[string]any{"trace_id": traceID}})
	}
	f.storage.Commit(t, f.getStream(tenant.Logs), events)
	f.storage.Commit(t, f.getStream(tenant.Spans), events)
	trace := callQueryEndpoint[api.TraceResponse](f, 200, "/v1/traces/4815162342108151623", nil)
	require.Equal(t, []int{2, 2}, []int{len(trace.Spans), len(trace.Logs)})
}
