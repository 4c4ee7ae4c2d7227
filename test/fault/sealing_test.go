package fault

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/bench"
)

const manifestUploadFailpoint = "controller/after-manifest-upload"

// listStoredFiles returns the sorted files of the tenants.
func (h *harness) listStoredFiles() (files []string) {
	h.waitUntil("every table is listed", func(ctx context.Context) error {
		files = nil
		for _, owner := range h.tenants {
			for _, table := range bench.Tables {
				list, err := h.Admin.ListFiles(ctx, owner.ID, table)
				if err != nil {
					return err
				}
				for _, file := range list.Files {
					files = append(files, fmt.Sprint(owner.ID, table, file.Object, file.Offset, file.Size, file.Rows))
				}
			}
		}
		return nil
	})
	return slices.Sorted(slices.Values(files))
}

// readAnswers returns the tenants' uncached answers to some queries.
func (h *harness) readAnswers() (answers []string) {
	for _, owner := range h.tenants {
		for _, sql := range []string{
			"SELECT count(*) FROM logs", "SELECT count(DISTINCT _time), min(_time), max(_time) FROM spans", "SELECT _time FROM logs ORDER BY _time DESC LIMIT 20",
		} {
			h.waitUntil("a query is answered", func(ctx context.Context) error {
				response, err := h.Admin.WithToken(owner.Key).Query(ctx, api.QueryRequest{SQL: sql, ReadOptions: api.ReadOptions{NoCache: true}})
				if err == nil {
					answers = append(answers, fmt.Sprintf("%s %s", owner.ID, response.Rows))
				}
				return err
			})
		}
	}
	return answers
}

// waitUntilSealed returns once the metastore has manifests and no final entry.
func (h *harness) waitUntilSealed() {
	h.waitUntil("every final entry is sealed", func(ctx context.Context) error {
		metrics, err := h.readMetrics(ctx, "catalog-0")
		finalCount, manifestCount := metrics[`zorvane_catalog_entries{tier="final"}`], metrics[`zorvane_catalog_entries{tier="manifest"}`]
		if err == nil && (finalCount > 0 || manifestCount == 0) {
			return fmt.Errorf("the metastore has %v final entries and %v manifests", finalCount, manifestCount)
		}
		return err
	})
}

func TestAnswersAreEqualWithAndWithoutSealingUnderKillsAndARestore(t *testing.T) {
	h := startHarness(t, options{objectStoreCount: 3, tenantCount: 3, environment: []string{"ZORVANE_SEAL_DELAY=100ms"}})
	catalogs := h.listNames("catalog")
	allowSealing := h.setFailpoint(manifestUploadFailpoint, "error", catalogs...)
	h.startLoad()
	time.Sleep(2 * time.Second)
	h.stopLoad()
	require.NoError(t, h.Admin.Compact(t.Context()))
	expected, expectedFiles := h.readAnswers(), h.listStoredFiles()
	require.Zero(t, h.readMetric(`zorvane_catalog_entries{tier="manifest"}`, catalogs[0]))

	// One controller is paused between its upload and its swap, until the other has sealed the same entries.
	controller := h.findLeader("catalog")
	paused, other := h.armFailpoint(manifestUploadFailpoint, "stop", controller), catalogs[1-slices.Index(catalogs, controller)]
	paused.waitForHit()
	allowSealing()
	h.waitForMetric(`zorvane_catalog_entries{tier="manifest"}`, 1, other)
	paused.disarm()
	h.waitUntilSealed()
	require.Equal(t, expected, h.readAnswers())
	require.Equal(t, expectedFiles, h.listStoredFiles())

	// Under load, controllers die after an upload that merges that manifest, and with a swap whose outcome they have not learned.
	backupName := h.runMetastoreAdmin("backup")
	h.startLoad()
	for _, failpoint := range []string{manifestUploadFailpoint, "controller/after-swap"} {
		armed := h.armFailpoint(failpoint, "exit", catalogs...)
		time.Sleep(time.Second) // The compaction needs new events.
		require.NoError(t, h.Admin.Compact(t.Context()))
		armed.waitForHit()
		armed.disarm()
	}
	h.stopLoad()
	require.NoError(t, h.Admin.Compact(t.Context()))
	expected = h.readAnswers()
	restartMembers := h.killNodes(h.listNames("metastore")...)
	h.restoreMetastore(backupName)
	restartMembers()
	h.killNodes(catalogs...)()
	require.Equal(t, expected, h.readAnswers())
	h.waitForMetric(`zorvane_catalog_manifest_reads_total{result="succeeded"}`, 1, catalogs...)
	h.checkPromises()
}
