package queryapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// startTail returns a function that reads the sequence numbers of all events since its previous call.
func (f *queryFixture) startTail(where string) (readSequences func() []int) {
	request := api.TailRequest{EventFilter: api.EventFilter{Where: where}}
	readSequences = func() (sequences []int) {
		for hasMore := true; hasMore; {
			reply := callQueryEndpoint[api.TailResponse](f, 200, "/v1/tail", request)
			request.Cursor, hasMore, sequences = reply.Cursor, reply.HasMore, append(sequences, listSequences(f.t, reply.Events)...)
		}
		return sequences
	}
	require.Empty(f.t, readSequences())
	return readSequences
}

func TestTailShortensPagesToFitTheMemoryLimit(t *testing.T) {
	f := newQueryFixture(t)
	f.owner.Limits.QueryMemoryBytes = 8 << 20
	readSequences := f.startTail("")
	f.commitLargeEvents(500, 20<<10, time.Second)
	sequences := readSequences()
	require.Len(t, sequences, 500)
	require.IsIncreasing(t, sequences)
}

func TestTailSubqueryReadsTheWholeTable(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Spans, 10, 0, 1)
	request := api.TailRequest{EventFilter: api.EventFilter{Where: "trace_id IN (SELECT trace_id FROM spans)"}, Limit: 1}
	request.Cursor = callQueryEndpoint[api.TailResponse](f, 200, "/v1/tail", request).Cursor
	f.commit(tenant.Logs, 10, 0, 15)
	var actual []int
	for range 5 {
		reply := callQueryEndpoint[api.TailResponse](f, 200, "/v1/tail", request)
		request.Cursor, actual = reply.Cursor, append(actual, listSequences(t, reply.Events)...)
		f.commit(tenant.Spans, 10, 0, 1)
		f.storage.Compact(t, f.getStream(tenant.Spans))
	}
	require.ElementsMatch(t, []int{0, 5, 10}, actual)
}

func TestEachTailPagePinsTheStartOfItsBacklog(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, 5)
	request := api.TailRequest{AfterSnapshot: 1, Limit: 1}
	for range 3 {
		request.Cursor = callQueryEndpoint[api.TailResponse](f, 200, "/v1/tail", request).Cursor
		require.Equal(t, &catalogclient.Pin{Stream: f.getStream(tenant.Logs), AfterSnapshot: 1}, f.storage.LastPin.Swap(nil))
	}
}

func TestTailReportsOnlyALiveFileAsLost(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, 5)
	f.deleteFiles(f.storage.Compact(t, f.getStream(tenant.Logs)))
	require.Equal(t, "tail_position_expired", callQueryEndpoint[api.ErrorResponse](f, 400, "/v1/tail", api.TailRequest{AfterSnapshot: 1}).Error.Code)
	f.commit(tenant.Logs, 10, 5, 5)
	f.deleteFiles(f.storage.GetFiles(f.getStream(tenant.Logs)))
	require.Equal(t, "file_not_found", callQueryEndpoint[api.ErrorResponse](f, 500, "/v1/tail", api.TailRequest{AfterSnapshot: 3}).Error.Code)
}
