package fault

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/bench"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/devcluster"
	"github.com/zorvane/zorvane/internal/devcluster/devclustertest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// queryEvents audits all logs of the first tenant through gateway-1, without the result cache.
func (h *harness) queryEvents(ctx context.Context, allowsStale bool) (api.QueryStats, error) {
	return h.auditor.Audit(ctx, 1, h.tenants[0], tenant.Logs, time.Unix(0, 0), api.ReadOptions{AllowStale: allowsStale, NoCache: true})
}

func (h *harness) waitUntilQueryAnswers(allowsStale bool) (stats api.QueryStats) {
	h.t.Helper()
	h.waitUntil("a query answers", func(ctx context.Context) (err error) {
		stats, err = h.queryEvents(ctx, allowsStale)
		return err
	})
	return stats
}

func TestLossOfMetadataQuorum(t *testing.T) {
	h := startHarness(t, options{})
	h.startLoad()
	h.waitUntilCommitted()
	revisionBefore := h.readMetric("zorvane_metastore_revision", "metastore-2")
	restartMembers := h.killNodes("metastore-0", "metastore-1")
	for _, name := range []string{"gateway-1", "queue-0", "writer-0", "deduplicator-0", "query-worker-0"} {
		h.killNodes(name)()
	}
	for end := time.Now().Add(*outageFlag); time.Now().Before(end); time.Sleep(time.Second) {
		h.sendUntilAcknowledged(h.prepareRequest(), "gateway-1")
		require.True(t, h.waitUntilQueryAnswers(true).Stale)
		_, err := h.queryEvents(t.Context(), false)
		require.Equal(t, http.StatusServiceUnavailable, client.GetStatus(err), "a strict query ended with %v", err)
	}
	restartMembers()
	start := time.Now()
	h.waitUntilHealthy()

	// Writers commit a backlog in large packs, so the writes do not grow with the length of the outage.
	const maxWritesPerNode, maxWritesPerSecond = 10, 30
	writeCount := h.readMetric("zorvane_metastore_revision", "metastore-2") - revisionBefore
	t.Logf("recovery took %v and %v metastore writes", time.Since(start), writeCount)
	require.Less(t, writeCount, float64(maxWritesPerNode*len(h.listNames("")))+maxWritesPerSecond*time.Since(start).Seconds())
	h.checkPromises()
}

func hasErrorCode(err error, code string) bool {
	reply, isReply := errors.AsType[*client.Error](err)
	return isReply && reply.Code == code && reply.Status == http.StatusServiceUnavailable && reply.RetryAfter > 0
}

func TestFullQueueRefusesAndDrains(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_MAX_DATA_BYTES=8388608"}})
	restartWriters := h.killNodes(h.listNames("writer")...)
	h.startLoad()
	h.waitUntil("the queue is full", func(ctx context.Context) error {
		request := h.driver.PrepareRequest(pick(h.random, h.tenants), tenant.Logs, 4000, "")
		if err := request.Send(ctx, h.GetNode("gateway-0").URL); !hasErrorCode(err, "queue_full") {
			return errors.Join(errors.New("the request was not refused with queue_full"), err)
		}
		return nil
	})
	h.killNodes("queue-0")() // A member rejoins while the queue is full.
	restartWriters()
	h.sendUntilAcknowledged(h.driver.PrepareRequest(h.tenants[0], tenant.Logs, 4000, ""), "gateway-0")
	h.checkPromises()
}

func TestFullMetastoreRefusesAndDrains(t *testing.T) {
	h := startHarness(t, options{
		tenantCount: 150, load: bench.Config{Rate: 400, RequestEvents: 1},
		environment: []string{"ZORVANE_MAX_SIZE_BYTES=1048576", "ZORVANE_HISTORY_RETENTION=2s", "ZORVANE_FLUSH_INTERVAL=100ms"},
	})
	restartCompactors := h.killNodes(h.listNames("compactor")...)
	h.startLoad()
	admin := client.New(client.Config{URLs: h.GetGatewayURLs(), Token: devclustertest.AdminToken, MaxAttempts: 1})
	createKey := func(ctx context.Context) error {
		key, err := admin.CreateKey(ctx, h.tenants[0].ID, tenant.ScopeQuery)
		if err != nil {
			return err
		}
		return admin.RevokeKey(ctx, h.tenants[0].ID, key.ID)
	}
	h.waitUntil("the metastore is full", func(ctx context.Context) error {
		if err := createKey(ctx); !hasErrorCode(err, "metastore_full") {
			return errors.Join(errors.New("the key was not refused with metastore_full"), err)
		}
		return nil
	})
	h.sendUntilAcknowledged(h.prepareRequest(), "gateway-0")
	h.stopLoad()
	restartCompactors()
	h.waitUntil("the metastore accepts data", createKey)
	h.checkPromises()
}

func TestObjectStoreLostForGood(t *testing.T) {
	h := startHarness(t, options{objectStoreCount: 3})
	h.startLoad()
	h.waitUntilCommitted()
	require.NoError(t, h.Admin.Compact(t.Context())) // These files are final, so only repair can copy them.
	replaceFirst := h.killNodes("object-store-0")
	prepareEmptyDisk(h, "object-store-0")()
	h.waitUntilQueryAnswers(false)
	h.waitUntilCommitted()
	h.waitUntil("every object is on the two other nodes", func(ctx context.Context) error {
		for _, owner := range h.listAllTenants() {
			for _, table := range bench.Tables {
				list, err := h.Admin.ListFiles(ctx, owner.ID, table)
				if err != nil || slices.ContainsFunc(list.Files, func(file api.File) bool { return slices.Contains(file.Locations, "object-store-0") }) {
					return errors.Join(fmt.Errorf("tenant %s has a file on object-store-0", owner.ID), err)
				}
			}
		}
		return nil
	})

	// Either copy is enough for reads. New workers have nothing in their caches.
	for _, name := range []string{"object-store-1", "object-store-2"} {
		resume := h.pauseNodes(name)
		h.killNodes(h.listNames("query-worker")...)()
		h.waitUntilQueryAnswers(false)
		resume()
	}
	replaceFirst()
	h.checkPromises()
}

func TestCorruptCopiesAreNeverReturned(t *testing.T) {
	h := startHarness(t, options{objectStoreCount: 3})
	h.startLoad()
	time.Sleep(3 * time.Second)
	require.NoError(t, h.Admin.Compact(t.Context()))
	corruptCount := 0
	require.NoError(t, filepath.WalkDir(h.GetNode("object-store-0").DataDir, func(path string, entry os.DirEntry, _ error) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil //nolint:nilerr // It is a directory, or garbage collection has deleted it.
		}
		defer file.Close()
		var content [1]byte
		for offset := int64(h.random.IntN(100)); strings.Contains(path, "/packs/") && entry.Type().IsRegular(); offset += 997 {
			if _, err := file.ReadAt(content[:], offset); err != nil {
				corruptCount++
				break
			}
			content[0] ^= 1
			if _, err := file.WriteAt(content[:], offset); err != nil {
				return err
			}
		}
		return nil
	}))
	require.Positive(t, corruptCount)
	h.killNodes(h.listNames("query-worker")...)()
	h.stopLoad()
	h.waitUntilHealthy()
	require.NoError(t, h.driver.Verify(t.Context(), h.listAllTenants()))
	require.NoError(t, h.Admin.Compact(t.Context()))
	_, _ = h.runVerify("--delete-corrupt-copies") // It reports the copies that it deletes.
	h.waitUntilRepaired()
	h.checkPromises()
}

// startExtraQueueNode runs queue-3 until the test ends.
func (h *harness) startExtraQueueNode() {
	endpoints, err := devcluster.LoadEndpoints(h.Directory)
	require.NoError(h.t, err)
	logFile, err := os.Create(filepath.Join(h.Directory, "logs", "queue-3.log"))
	require.NoError(h.t, err)
	command := exec.Command(devclustertest.GetBinary(h.t), "queue", "--name", "queue-3", "--data-dir", filepath.Join(h.Directory, "queue-3"),
		"--metastore", strings.Join(endpoints.Metastore, ","))
	command.Env = slices.Concat(os.Environ(), shortIntervals, []string{"ZORVANE_SECRET=" + endpoints.Secret, "GOMAXPROCS=2"})
	command.Stderr = logFile
	require.NoError(h.t, command.Start())
	h.t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGKILL)
		_ = command.Wait()
		_ = logFile.Close()
	})
}

func TestPartitionsDrainedBehindAGatewayWithAnOldView(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=1h"}})
	h.startLoad()
	request := h.prepareRequest()
	h.sendUntilAcknowledged(request, "gateway-0")
	heal := h.partitionNetwork([]string{"gateway-0"}, h.listNames("metastore"), allPackets)
	h.startExtraQueueNode()
	admin := client.New(client.Config{URLs: []string{h.GetNode("gateway-1").URL}, Token: devclustertest.AdminToken})
	require.NoError(t, admin.SetNodeDraining(t.Context(), "queue-0", true))
	h.armFailpoint("controller/before-delete-partition", "exit", h.findLeader("catalog")).waitForHit()
	h.waitUntil("queue-0 holds no data partition", func(ctx context.Context) error {
		status, err := h.readStatus(ctx)
		for _, partition := range status.Partitions {
			if partition.Kind != "claims" && slices.Contains(partition.Members, "queue-0") {
				return fmt.Errorf("partition %d is %s", partition.ID, partition.State)
			}
		}
		return err
	})
	require.Error(t, h.prepareRequest().Send(t.Context(), h.GetNode("gateway-0").URL), "every partition in the old view is deleted")

	// The claim is now in a sealed partition of its shard, which a new deduplicator must still read.
	h.killNodes(h.listNames("deduplicator")...)()
	h.sendUntilAcknowledged(request, "gateway-1")
	heal()
	h.sendUntilAcknowledged(request, "gateway-0")
	h.checkPromises()
}
