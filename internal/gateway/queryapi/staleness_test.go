package queryapi

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (f *queryFixture) deleteFiles(files []catalogclient.File) {
	for _, file := range files {
		for _, location := range file.Locations {
			require.NoError(f.t, f.storage.Store.Delete(f.t.Context(), file.Object, location))
		}
	}
}

func TestMissingFileOfAStaleSnapshotIsNotReportedAsLost(t *testing.T) {
	f := newQueryFixture(t)
	f.commit(tenant.Logs, 10, 0, 5)
	f.deleteFiles(f.storage.GetFiles(f.getStream(tenant.Logs)))
	request := json.RawMessage(`{"sql": "SELECT * FROM logs", "allow_stale": true}`)
	require.Equal(t, "file_not_found", callQueryEndpoint[api.ErrorResponse](f, 500, "/v1/query", request).Error.Code)
	f.storage.IsStale = true
	require.Equal(t, "snapshot_too_old", callQueryEndpoint[api.ErrorResponse](f, 503, "/v1/query", request).Error.Code)
}

func TestExportReportsAStaleSnapshot(t *testing.T) {
	f := newQueryFixture(t)
	f.storage.IsStale = true
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.server.URL+"/v1/export", strings.NewReader(`{"allow_stale": true}`))
	require.NoError(t, err)
	response, err := f.server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "true", response.Header.Get("Zorvane-Stale"))
}

func TestLagOmitsTheDurationOfTheQuery(t *testing.T) {
	stats := summarizeQueries(time.Now().Add(-time.Hour), &queryclient.Response{Lag: new(2 * time.Second)}, &queryclient.Response{Lag: new(time.Second)})
	require.InDelta(t, 2, *stats.LagSeconds, 0.002)
}
