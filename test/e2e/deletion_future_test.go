package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestDeletionWithoutAnEndCoversEarlierEventsOfAnyTime(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{})
	ctx, own, now := t.Context(), cluster.Admin.WithToken(createAdminKey(t, cluster, "acme", nil)), time.Now()
	offsets := []time.Duration{-time.Hour, 2 * time.Hour, 100 * 365 * 24 * time.Hour}
	sendEvents := func(round string, offsets []time.Duration) {
		var body []byte
		for _, offset := range offsets {
			body = fmt.Appendf(body, `{"_time": %q, "user": 1234, "round": %q}`+"\n", now.Add(offset).Format(time.RFC3339Nano), round)
		}
		_, err := own.Ingest(ctx, client.IngestRequest{Body: body, OmitIdempotencyKey: true})
		require.NoError(t, err)
	}
	listRounds := func() string {
		response, err := own.Query(ctx, api.QueryRequest{SQL: "SELECT round, count(*) FROM logs GROUP BY 1 ORDER BY 1", ReadOptions: api.ReadOptions{WaitForIngest: true}})
		require.NoError(t, err)
		return fmt.Sprintf("%s", response.Rows)
	}
	sendEvents("earlier", offsets)
	for _, isDryRun := range []bool{true, false} {
		deletion, err := own.DeleteEvents(ctx, api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Where: "user = 1234"}, DryRun: isDryRun})
		require.NoError(t, err)
		require.EqualValues(t, len(offsets), deletion.Matched)
	}
	require.Equal(t, "[]", listRounds())

	sendEvents("later", offsets)
	sendEvents("earlier", offsets[1:]) // A regrouped retry.
	require.Equal(t, `[["later" 3]]`, listRounds())
	require.NoError(t, cluster.Admin.Compact(ctx))
	sendEvents("earlier", offsets[2:])
	require.Equal(t, `[["later" 3]]`, listRounds())
}
