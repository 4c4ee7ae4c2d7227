package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestRegroupedRetriesDuringAndAfterADeletionBringNoEventBack(t *testing.T) {
	t.Parallel()
	failpointDirectory := t.TempDir()
	setControllerFailpoints := func(pairs string) {
		for _, name := range []string{"catalog-0", "catalog-1"} {
			require.NoError(t, os.WriteFile(filepath.Join(failpointDirectory, name), []byte(pairs), 0o600))
		}
	}
	setControllerFailpoints("controller/before-deletion-record=error")
	cluster := startErasureCluster(t, "ZORVANE_FAILPOINT_DIRECTORY="+failpointDirectory, "ZORVANE_FLUSH_INTERVAL=100ms")
	key := createAdminKey(t, cluster, "acme", map[string]any{"query_timeout": "5s"})
	owner, eventTime := cluster.Admin.WithToken(key), time.Now().Add(-time.Minute).Truncate(time.Second).Add(time.Millisecond).Format(time.RFC3339Nano)
	sendEvents := func(idempotencyKey string, numbers ...int) {
		request := client.IngestRequest{Table: tenant.Logs, IdempotencyKey: idempotencyKey, OmitIdempotencyKey: idempotencyKey == ""}
		for _, number := range numbers {
			request.Body = fmt.Appendf(request.Body, `{"time": %q, "number": %d}`+"\n", eventTime, number)
		}
		_, err := owner.Ingest(t.Context(), request)
		require.NoError(t, err)
	}
	readNumbers := func() string {
		response, err := owner.Query(t.Context(), api.QueryRequest{SQL: "SELECT number FROM logs ORDER BY 1", ReadOptions: api.ReadOptions{WaitForIngest: true}})
		require.NoError(t, err)
		return fmt.Sprintf("%s", response.Rows)
	}
	var deletion api.Deletion
	deleteOddNumbers := func() (statusCode int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.GetGatewayURLs()[0]+"/v1/deletions", strings.NewReader(`{"table": "logs", "where": "number % 2 = 1"}`))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}, "Idempotency-Key": {"odd"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&deletion))
		return response.StatusCode
	}
	repeatUntil := func(description string, attempt func() bool) {
		for deadline := time.Now().Add(devclustertest.Timeout); !attempt(); time.Sleep(pollInterval) {
			require.True(t, time.Now().Before(deadline), "timeout until %s", description)
		}
	}

	// The deletion has its entry, but no record from which a writer could learn of it.
	sendEvents("", 1, 2, 3)
	repeatUntil("the events are hidden", func() bool {
		require.NotEqual(t, http.StatusOK, deleteOddNumbers())
		return readNumbers() == "[[2]]"
	})
	sendEvents("", 1, 4)
	require.Equal(t, "[[1] [2] [4]]", readNumbers())
	setControllerFailpoints("")
	repeatUntil("the deletion succeeds", func() bool { return deleteOddNumbers() == http.StatusOK })
	require.Equal(t, "[[2] [4]]", readNumbers())
	require.EqualValues(t, 3, deletion.Matched)

	// Event 5 is new, and the key declares that the last request is. A repeated request deletes neither.
	sendEvents("", 3, 5, 6)
	sendEvents("second import", 1)
	require.Equal(t, "[[1] [2] [4] [5] [6]]", readNumbers())
	require.Equal(t, http.StatusOK, deleteOddNumbers())
	require.Equal(t, "[[1] [2] [4] [5] [6]]", readNumbers())
}
