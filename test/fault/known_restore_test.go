package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// A payload is absent when the writer reads its pointer, returns, and is replayed. The metastore is lost before the change log has that
// replay. After the restore, a query must count every event that was visible, or be refused. In the control, a backup follows the replay.
func TestKnownBugRestoreHidesTheReplayedEventsOfAQuarantinedRecord(t *testing.T) {
	h := startHarness(t, options{objectFaults: "none", ingestPath: tenant.IngestPathBulk, environment: []string{"ZORVANE_COMPACTION_INTERVAL=1h"}})
	catalogs, compactors, stores := h.listNames("catalog"), h.listNames("compactor"), h.listNames("object-store")
	clients, expectedCount := h.connectTenants(), 0
	countEvents := func(ctx context.Context, tenantIndex int) (string, error) {
		response, err := clients[tenantIndex].Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{NoCache: true}})
		if err != nil {
			return "", err
		}
		return string(response.Rows[0][0]), nil
	}

	restartWriters := h.killNodes(h.listNames("writer")...)
	h.waitUntil("a request is appended as a pointer", func(context.Context) error {
		h.sendUntilAcknowledged(h.driver.PrepareRequest(h.tenants[0], tenant.Logs, 20, ""), "gateway-0")
		expectedCount += 20
		if h.readMetric(formatBulkMetric("pointer"), "gateway-0") == 0 {
			return errors.New("all were appended inline")
		}
		return nil
	})
	restorePayloads := h.removePayloads()
	restartWriters()
	h.waitForMetric("zorvane_writer_quarantined_records_total", 1, h.listNames("writer")...)
	h.waitUntilCommitted()
	backupName := h.runMetastoreAdmin("backup")

	// The change log has all that the controller logs before a replay, and cannot get the swap that ends it.
	upload := h.armFailpoint("compactor/after-upload", "stop", compactors...)
	restorePayloads()
	upload.waitForHit()
	healNetwork := func() {}
	if !knownbugs.IsControl() {
		healNetwork = h.partitionNetwork(catalogs, stores, allPackets)
	}
	upload.disarm()
	h.waitUntil("the replayed events are visible", func(ctx context.Context) error {
		count, err := countEvents(ctx, 0)
		if err == nil && count != fmt.Sprint(expectedCount) {
			return fmt.Errorf("the count is %s: expected %d", count, expectedCount)
		}
		return err
	})
	if knownbugs.IsControl() {
		backupName = h.runMetastoreAdmin("backup")
	}

	h.killNodes(compactors...) // Without them, the record is not replayed again before the query.
	restartMembers := h.killNodes(h.listNames("metastore")...)
	restartNodes := h.killNodes(slices.Concat(catalogs, stores)...) // No upload of the change log stays in a socket's buffer.
	healNetwork()
	restartNodes()
	h.waitUntilRejoined(stores...)
	h.restoreMetastore(backupName)
	restartMembers()
	h.waitUntilRejoined(catalogs...)
	var count string
	var queryErr error
	h.waitUntil("another tenant's query answers", func(ctx context.Context) error {
		_, err := countEvents(ctx, 1)
		if err == nil {
			count, queryErr = countEvents(t.Context(), 0)
		}
		return err
	})
	knownbugs.ReportResult(t, queryErr == nil && count != fmt.Sprint(expectedCount),
		"%d events were visible, and after the restore the count is %q, with error %v", expectedCount, count, queryErr)
}

// removePayloads removes every payload from the object stores until restore.
func (h *harness) removePayloads() (restore func()) {
	directory, movedPaths := h.t.TempDir(), map[string]string{}
	for index, path := range h.listPayloadFiles() {
		movedPath := filepath.Join(directory, fmt.Sprint(index))
		if err := os.Rename(path, movedPath); err != nil {
			require.ErrorIs(h.t, err, os.ErrNotExist) // It was collected.
		} else {
			movedPaths[path] = movedPath
		}
	}
	return func() {
		for path, movedPath := range movedPaths {
			require.NoError(h.t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(h.t, os.Rename(movedPath, path))
		}
	}
}
