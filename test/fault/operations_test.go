package fault

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// newCommand returns a command of the binary that has the cluster's secret and endpoints.
func (h *harness) newCommand(arguments ...string) *exec.Cmd {
	endpoints, err := devcluster.LoadEndpoints(h.Directory)
	require.NoError(h.t, err)
	command := exec.CommandContext(h.t.Context(), devclustertest.GetBinary(h.t), arguments...)
	command.Env = slices.Concat(os.Environ(), shortIntervals, []string{
		"ZORVANE_SECRET=" + endpoints.Secret, "ZORVANE_METASTORE=" + strings.Join(endpoints.Metastore, ","),
		"ZORVANE_OBJECT_ENDPOINTS=" + strings.Join(endpoints.Objects, ","), "GOMAXPROCS=2",
	})
	return command
}

// startProcess runs a node outside the supervisor until stop or the end of the test.
func (h *harness) startProcess(logName string, arguments ...string) (stop func()) {
	logFile, err := os.Create(filepath.Join(h.Directory, "logs", logName+".log"))
	require.NoError(h.t, err)
	defer logFile.Close()
	command := h.newCommand(arguments...)
	command.Stderr = logFile
	require.NoError(h.t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	h.t.Cleanup(stop)
	return stop
}

func (h *harness) runMetastoreAdmin(arguments ...string) string {
	command := h.newCommand(append([]string{"metastore-admin"}, arguments...)...)
	command.Stderr = h.t.Output()
	output, err := command.Output()
	require.NoError(h.t, err, "metastore-admin %v", arguments)
	return strings.TrimSpace(string(output))
}

func TestPartitionsDrainedBehindAGatewayWithAnOldView(t *testing.T) {
	h := startHarness(t, options{environment: []string{"ZORVANE_DEDUPLICATION_WINDOW=1h"}})
	h.startLoad()
	request := h.prepareRequest()
	h.sendUntilAcknowledged(request, "gateway-0")
	heal := h.partitionNetwork([]string{"gateway-0"}, h.listNames("metastore"), allPackets)
	h.startProcess("queue-3", "queue", "--name", "queue-3", "--data-dir", filepath.Join(h.Directory, "queue-3"))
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
	// Every partition in the old view is deleted, so the gateway needs a peer's. checkPromises finds an event that was not stored.
	h.sendUntilAcknowledged(h.prepareRequest(), "gateway-0")

	// The claim is now in a sealed partition of its shard, which a new deduplicator must still read.
	h.killNodes(h.listNames("deduplicator")...)()
	h.sendUntilAcknowledged(request, "gateway-1")
	heal()
	h.sendUntilAcknowledged(request, "gateway-0")
	h.checkPromises()
}

// This follows docs/recovery.md, except that the writers and catalogs keep running, as they might by mistake.
func TestRestoreAfterTheLossOfEveryMetastoreDisk(t *testing.T) {
	h := startHarness(t, options{})
	others, err := h.driver.CreateTenants(t.Context(), "other", 1, map[string]any{"query_timeout": "10s"})
	require.NoError(t, err)
	h.startLoad()
	time.Sleep(2 * time.Second)
	h.stopLoad()
	h.waitUntilCommitted()
	backupName := h.runMetastoreAdmin("backup")

	// Compaction replaces every file that the backup names, and garbage collection runs.
	committed, queued := h.driver.PrepareRequest(others[0], tenant.Logs, 20, ""), h.driver.PrepareRequest(others[0], tenant.Logs, 20, "")
	h.sendUntilAcknowledged(committed, "gateway-0")
	require.NoError(t, h.Admin.Compact(t.Context()))
	h.waitUntilCommitted()
	h.waitForMetric(`zorvane_controller_deleted_objects_total{kind="replaced"}`, 1, h.listNames("catalog")...)

	members := h.listNames("metastore")
	restartMembers := h.killNodes(members...)
	h.sendUntilAcknowledged(queued, "gateway-0")
	h.startLoad()
	h.restoreMetastore(backupName)
	restartMembers()
	h.waitUntilHealthy()
	h.checkPromises()
	for request, expected := range map[*bench.ScriptedRequest]float64{committed: 1, queued: 1} {
		copyCount, err := request.CountStoredCopies(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, copyCount)
	}
}

// restoreMetastore gives the members, which are down, disks with a backup and its change log.
func (h *harness) restoreMetastore(backupName string) {
	t, members, backupPath := h.t, h.listNames("metastore"), filepath.Join(h.t.TempDir(), "backup")
	h.runMetastoreAdmin("download-backup", backupName, backupPath)
	var stops []func()
	for _, name := range members {
		prepareEmptyDisk(h, name)()
		commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", h.GetNode(name).PID))
		require.NoError(t, err)
		arguments := strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]
		stops = append(stops, h.startProcess(name+"-restore", append(arguments, "--restore", backupPath)...))
	}
	h.waitUntilRejoined(members...)
	require.Contains(t, h.runMetastoreAdmin("finish-restore"), "no acknowledged event was lost")
	for _, stop := range stops {
		stop()
	}
}
