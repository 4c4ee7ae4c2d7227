package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestSlowControllerClockChangesNeitherLateRetriesNorUsage(t *testing.T) {
	t.Parallel()
	directory, startTime := t.TempDir(), time.Now()
	for index := range 3 {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint("catalog-", index)), []byte("clock/skew=-2h"), 0o600))
	}
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{
		"ZORVANE_FAILPOINT_DIRECTORY=" + directory, "ZORVANE_DEDUPLICATION_WINDOW=1s", "ZORVANE_FLUSH_INTERVAL=200ms",
	}})
	caller := cluster.Admin.WithToken(cluster.CreateTenant("acme", nil))
	request := client.IngestRequest{Table: tenant.Logs, IdempotencyKey: "batch-1", Body: fmt.Appendf(nil, `{"timestamp": %d}`, startTime.Add(-time.Minute).Unix())}
	// The attempts span several windows. The result must not depend on when a claim expires.
	for range 16 {
		_, err := caller.Ingest(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(500 * time.Millisecond)
	}
	response, err := caller.Query(t.Context(), api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
	require.NoError(t, err)
	assert.Equal(t, "1", string(response.Rows[0][0]))

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		rows, err := caller.ListUsage(t.Context(), client.TenantUsagePath, nil)
		require.NoError(collect, err)
		require.NotEmpty(collect, rows)
		assert.False(t, rows[0].Hour.Before(startTime.Truncate(time.Hour)), "the first hour of usage is %s, and the test began at %s", rows[0].Hour, startTime)
		require.Positive(collect, rows[0].Events+rows[len(rows)-1].Events)
	}, devclustertest.Timeout, pollInterval)
}
