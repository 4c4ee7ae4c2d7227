package operations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestNamedTableSurvivesSealingAndARestore(t *testing.T) {
	t.Parallel()
	environment := map[string]string{"DEDUPLICATION_WINDOW": "1s", "SEAL_DELAY": "1s"}
	maps.Copy(environment, quickCollection)
	d := startDeployment(t, environment)
	d.runCommand("tenant", "create", "acme", "tables.audit.retention=400d", "tables.debug.retention=1h")
	key := strings.TrimSpace(d.runCommand("key", "create", "acme", "--tables", "audit,debug"))
	user := d.admin.WithToken(key)
	audit, err := tenant.ParseTable("audit")
	require.NoError(t, err)
	debug, err := tenant.ParseTable("debug")
	require.NoError(t, err)
	firstAttempt := time.Now()
	sendEvents := func(count int) {
		for number := range count {
			for _, table := range []tenant.Table{audit, debug} {
				_, err := user.Ingest(t.Context(), client.IngestRequest{Table: table, Body: fmt.Appendf(nil, `{"number": %d}`, number), IdempotencyKey: "key", FirstAttempt: firstAttempt})
				require.NoError(t, err)
			}
		}
	}
	requireCounts := func(expected string) {
		waitUntil(t, "the counts are "+expected, func(ctx context.Context) error {
			response, err := user.Query(ctx, api.QueryRequest{
				SQL: "SELECT (SELECT count(*) FROM audit), (SELECT count(*) FROM debug)", ReadOptions: api.ReadOptions{WaitForIngest: true},
			})
			if err == nil {
				require.Equal(t, expected, fmt.Sprintf("%s", response.Rows[0]))
			}
			return err
		})
	}
	sendEvents(5)
	require.NoError(t, user.PutDashboard(t.Context(), api.Dashboard{ID: "main", Title: "Main"}))
	require.NoError(t, d.admin.Compact(t.Context()))
	waitUntil(t, "the files are sealed", func(context.Context) error {
		if metrics := d.scrapeMetrics("catalog-0"); !strings.Contains(metrics, `zorvane_catalog_entries{tier="final"} 0`) || strings.Contains(metrics, `zorvane_catalog_entries{tier="manifest"} 0`) {
			return errors.New("a final entry is left, or there is no manifest")
		}
		return nil
	})
	sendEvents(10) // Half are late retries, which are looked up in the sealed files.
	requireCounts("[10 10]")

	d.killNodes("catalog-0", "catalog-1", "gateway-0", "gateway-1")
	d.stopNode("writer-0")
	d.stopNode("writer-1")
	d.replaceDisks(metastoreNodes, "")
	backups, path := strings.Fields(d.runCommand("metastore-admin", "list-backups")), filepath.Join(t.TempDir(), "backup")
	d.runCommand("metastore-admin", "download-backup", backups[len(backups)-1], path)
	d.startMetastore("--restore", path)
	d.runCommand("metastore-admin", "finish-restore")
	d.startNodes("catalog-0", "catalog-1", "writer-0", "writer-1", "gateway-0", "gateway-1")

	sendEvents(15)
	requireCounts("[15 15]")
	require.Regexp(t, `audit +9600h\ndebug +1h`, d.runCommand("tables", "--key", key))
	require.Regexp(t, `main +Main`, d.runCommand("dashboard", "list", "--key", key))
	d.requireFailure("table_forbidden", "query", "--key", key, "SELECT * FROM logs")
	d.runCommand("verify", "--depth", "decode")
}
