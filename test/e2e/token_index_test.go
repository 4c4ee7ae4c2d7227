package e2e

import (
	"encoding/base64"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func formatDayID(day int) string {
	return fmt.Sprintf("%016x%016[1]x", uint64(day+1)*0x9e3779b97f4a7c15)
}

// backfillDays sends enough events for a file of over 1 MiB on each day. One of them has the day's ID as its trace, and one in its message.
func backfillDays(t *testing.T, sender *client.Client, dayCount int) {
	const eventsPerDay, paddedEventCount = 8300, 300
	random, padding := rand.NewChaCha8([32]byte{}), make([]byte, 3900)
	for day := range dayCount {
		seconds := time.Now().Add(time.Duration(day-dayCount)*24*time.Hour).Truncate(24*time.Hour).Unix() + 3600
		body := fmt.Appendf(nil, `{"timestamp":%d,"trace_id":%[2]q}`+"\n"+`{"timestamp":%[1]d,"message":"order %[2]s was paid"}`+"\n", seconds, formatDayID(day))
		for range paddedEventCount {
			_, _ = random.Read(padding)
			body = fmt.Appendf(body, `{"timestamp":%d,"padding":%q}`+"\n", seconds, base64.StdEncoding.EncodeToString(padding))
		}
		body = append(body, strings.Repeat(fmt.Sprintf(`{"timestamp":%d}`+"\n", seconds), eventsPerDay)...)
		_, err := sender.Ingest(t.Context(), client.IngestRequest{Table: tenant.Logs, Body: body})
		require.NoError(t, err)
	}
}

// listIndexObjects returns the paths of the objects with prefix on the disks of all object stores.
func listIndexObjects(cluster *devclustertest.Cluster, prefix string) (paths []string) {
	for _, store := range cluster.ListNodes("object-store") {
		_ = filepath.WalkDir(store.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && strings.Contains(path, "/"+prefix) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func TestTokenIndexServesLookupsIsRebuiltAndLeavesWithItsTenant(t *testing.T) {
	t.Parallel()
	const dayCount, maxOpenedFileCount = 140, 20
	cluster := startErasureCluster(t, "ZORVANE_SWEEP_INTERVAL=100ms", "ZORVANE_MAX_DATA_BYTES=67108864",
		"ZORVANE_COMPACTION_INTERVAL=1s", "ZORVANE_MINUTE_TIER_INTERVAL=20s", "ZORVANE_HOUR_TIER_INTERVAL=40s")
	owner := cluster.Admin.WithToken(createAdminKey(t, cluster, "large", map[string]any{"ingest_bytes_per_second": 1 << 30, "ingest_events_per_second": 1e7, "query_timeout": "10s"}))
	backfillDays(t, owner, dayCount)
	require.NoError(t, cluster.Admin.Compact(t.Context()))
	cluster.SignalNode("compactor-0", syscall.SIGKILL)

	// lookUp checks the answers for the ID of a day, which is absent from dayCount on, and returns the most files that one has opened.
	lookUp := func(day int) (fileCount int64) {
		id, expectedCount := formatDayID(day), min(max(dayCount-day, 0), 1)
		for sql, factor := range map[string]int{
			"SELECT * FROM logs WHERE search('ID')": 2, "SELECT * FROM logs WHERE search('ID') ORDER BY _time DESC LIMIT 100": 2,
			"SELECT * FROM logs WHERE trace_id = 'ID'": 1, "SELECT message, count(*) FROM logs WHERE has_token(message, 'ID') GROUP BY 1": 1,
		} {
			response, err := owner.Query(t.Context(), api.QueryRequest{SQL: strings.ReplaceAll(sql, "ID", id), ReadOptions: api.ReadOptions{NoCache: true, NoReadCache: true}})
			require.NoError(t, err)
			require.Len(t, response.Rows, factor*expectedCount, sql)
			fileCount = max(fileCount, response.Stats.FilesScanned)
		}
		trace, err := owner.GetTrace(t.Context(), id, api.TimeRange{})
		require.NoError(t, err)
		require.Len(t, trace.Logs, expectedCount)
		return max(fileCount, trace.Stats.FilesScanned+trace.Stats.FilesCached)
	}
	waitForIndexes := func() {
		for deadline, round := time.Now().Add(devclustertest.Timeout), 0; max(lookUp(round%dayCount), lookUp(dayCount+round)) > maxOpenedFileCount; round++ {
			require.True(t, time.Now().Before(deadline), "the lookups still open most files")
			time.Sleep(pollInterval)
		}
	}
	waitForIndexes()

	// One index loses its header, and another every page.
	headers, parts := listIndexObjects(cluster, tokenindex.HeaderPrefix), listIndexObjects(cluster, tokenindex.PartPrefix)
	for _, path := range append(headers, parts...) {
		switch filepath.Base(path) {
		case filepath.Base(headers[0]):
			require.NoError(t, os.Remove(path))
		case filepath.Base(parts[0]):
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
		}
	}
	waitForIndexes()

	// A deletion of events is erased only once the index that has their tokens is replaced.
	headers, deletedID := listIndexObjects(cluster, tokenindex.HeaderPrefix), formatDayID(0)
	deletion, err := owner.DeleteEvents(t.Context(), api.DeletionRequest{EventFilter: api.EventFilter{Table: "logs", Search: deletedID}})
	require.NoError(t, err)
	require.EqualValues(t, 2, deletion.Matched)
	trace, err := owner.GetTrace(t.Context(), deletedID, api.TimeRange{})
	require.NoError(t, err)
	require.Empty(t, trace.Logs)
	waitUntilErased(t, owner, deletion.ID)
	require.NotSubset(t, listIndexObjects(cluster, tokenindex.HeaderPrefix), headers)
	lookUp(1)

	_, err = cluster.Admin.DeleteTenant(t.Context(), "large")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Empty(collect, listIndexObjects(cluster, tokenindex.ObjectPrefix))
	}, devclustertest.Timeout, pollInterval)
}
