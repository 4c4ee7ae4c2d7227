package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestUnreadRepliesAreChargedToTheirTenant(t *testing.T) {
	const (
		// A result has about 12 MiB, which exceeds the socket buffers.
		eventCount, messageBytes = 6000, 2 << 10
		// A tenant's share cannot hold this many replies.
		maxUnreadCount = 40
	)
	cluster := devclustertest.Start(t, devclustertest.Options{
		Arguments:   []string{"--object-faults", "none"},
		Environment: []string{"ZORVANE_REPLY_MEMORY_MIB=512", "ZORVANE_EXPORT_MEMORY_MIB=32"},
	})
	slowKey, otherKey := cluster.CreateTenant("slow", nil), cluster.CreateTenant("other", nil)
	owner := cluster.Admin.WithToken(slowKey)
	initial, err := owner.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
	require.NoError(t, err)
	var events []byte
	for index := range eventCount {
		events = fmt.Appendf(events, `{"_time":%d,"index":%d,"trace_id":"a","message":%q}`, 1_700_000_000+index, index, strings.Repeat("x", messageBytes))
	}
	_, err = owner.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: events})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		result, err := owner.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
		return err == nil && string(result.Rows[0][0]) == fmt.Sprint(eventCount)
	}, time.Minute, 100*time.Millisecond)

	for _, call := range []struct{ method, path, body string }{
		{http.MethodPost, "/v1/tail", fmt.Sprintf(`{"after_snapshot": %d, "limit": 10000}`, initial.Stats.Snapshot)},
		{http.MethodPost, "/v1/query", `{"sql": "SELECT * FROM logs"}`},
		{http.MethodPost, "/v1/export", `{}`},
		{http.MethodGet, "/v1/traces/a", ``},
	} {
		t.Run(call.path, func(t *testing.T) {
			// sendRequest leaves the body of the reply unread.
			sendRequest := func(key string) (status int, body io.ReadCloser) {
				request, err := http.NewRequestWithContext(t.Context(), call.method, cluster.GetGatewayURLs()[0]+call.path, strings.NewReader(call.body))
				require.NoError(t, err)
				request.Header.Set("Authorization", "Bearer "+key)
				request.Close = true // The receive buffer of a reused connection may have grown.
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				t.Cleanup(func() { _ = response.Body.Close() })
				return response.StatusCode, response.Body
			}
			var unread []io.ReadCloser
			status, body := sendRequest(slowKey)
			for ; status == http.StatusOK && len(unread) < maxUnreadCount; status, body = sendRequest(slowKey) {
				unread = append(unread, body)
			}
			require.Equal(t, http.StatusTooManyRequests, status, "status after %d unread replies", len(unread))
			var refusal api.ErrorResponse
			require.NoError(t, json.NewDecoder(body).Decode(&refusal))
			require.Equal(t, "reply_memory_exhausted", refusal.Error.Code)
			require.NotEmpty(t, unread)

			status, _ = sendRequest(otherKey)
			require.Equal(t, http.StatusOK, status, "status of another tenant")

			// The reply that was admitted last completes while the others still hold their memory.
			complete, err := io.ReadAll(unread[len(unread)-1])
			require.NoError(t, err)
			require.Equal(t, eventCount, bytes.Count(complete, []byte(`"index":`)))

			for _, body := range unread {
				require.NoError(t, body.Close())
			}
			require.Eventually(t, func() bool {
				status, _ := sendRequest(slowKey)
				return status == http.StatusOK
			}, 30*time.Second, 20*time.Millisecond)
		})
	}
}
