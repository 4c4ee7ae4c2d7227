package e2e

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestEqualTimesKeepTheOrderInWhichTheyWereSent(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--object-faults", "none"}})
	key, urls := cluster.CreateTenant("ordered", nil), cluster.GetGatewayURLs()
	owner := client.New(client.Config{URLs: urls, Token: key})
	tailRequest := api.TailRequest{EventFilter: api.EventFilter{Table: "logs"}, Limit: 37}
	position, err := owner.Tail(t.Context(), tailRequest)
	require.NoError(t, err)

	var expected []string
	for request := range 6 {
		var body []byte
		for index := range 50 {
			expected = append(expected, fmt.Sprint("line-", len(expected)))
			body = fmt.Appendf(body, `{"time":"2027-01-08T04:00:00Z","service":"s%d","message":%q}`, index%3, expected[len(expected)-1])
		}
		gateway := client.New(client.Config{URLs: urls[request%2:][:1], Token: key})
		_, err := gateway.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
		require.NoError(t, err)
	}
	waitForLogCount(t, owner, api.ReadOptions{}, "300")

	linePattern := regexp.MustCompile(`line-\d+`)
	var tailed []string
	for hasMore := true; hasMore; hasMore = position.HasMore {
		tailRequest.Cursor = position.Cursor
		position, err = owner.Tail(t.Context(), tailRequest)
		require.NoError(t, err)
		for _, event := range position.Events {
			tailed = append(tailed, string(linePattern.Find(event.Fields)))
		}
	}
	require.Equal(t, expected, tailed)

	listLines := func(path, body string) []string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, urls[0]+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+key)
		reply, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		contents, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return linePattern.FindAllString(string(contents), -1)
	}
	reversed := slices.Clone(expected)
	slices.Reverse(reversed)
	for _, stage := range []string{"fresh", "compacted"} {
		require.Equal(t, expected, listLines("/v1/query", `{"sql":"SELECT message FROM logs ORDER BY _time"}`), stage)
		require.Equal(t, reversed[:70], listLines("/v1/query", `{"sql":"SELECT * FROM logs ORDER BY _time DESC LIMIT 70"}`), stage)
		require.Equal(t, expected, listLines("/v1/export", `{"table":"logs"}`), stage)
		require.Equal(t, reversed, listLines("/v1/export", `{"table":"logs","newest_first":true}`), stage)
		require.NoError(t, cluster.Admin.Compact(t.Context()))
	}
}
