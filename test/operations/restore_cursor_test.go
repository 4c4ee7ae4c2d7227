package operations

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

func TestCursorDoesNotEndEarlyOnAnIncompleteRestore(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, nil)
	a := d.createAccount("paged")
	a.sendEvents(3)
	require.NoError(t, d.admin.Compact(t.Context()))
	path := filepath.Join(t.TempDir(), "backup")
	d.runCommand("metastore-admin", "download-backup", strings.TrimSpace(d.runCommand("metastore-admin", "backup")), path)
	a.sendEvents(3)
	require.NoError(t, d.admin.Compact(t.Context()))
	request := api.QueryRequest{SQL: "SELECT * FROM logs ORDER BY _time LIMIT 3", ReadOptions: api.ReadOptions{AllowStale: true}}
	first, err := a.client.Query(t.Context(), request)
	require.NoError(t, err)
	request.Cursor = first.NextCursor
	require.NotEmpty(t, request.Cursor)

	d.killNodes(restoreStoppedNodes...)
	d.replaceDisks(metastoreNodes, "")
	d.startMetastore("--restore", path)
	d.startNode("catalog-0")
	waitUntil(t, "the second page is refused because of the restore", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // The client retries a 503.
		defer cancel()
		second, err := a.client.Query(ctx, request)
		require.Error(t, err, "the second page has %d of 3 rows", len(second.Rows))
		if strings.Contains(err.Error(), "the metadata store was restored") {
			return nil
		}
		return err
	})
}
