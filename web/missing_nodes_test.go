package web_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func TestPagesShowMissingNodes(t *testing.T) {
	t.Parallel()
	findChromium(t)
	failpointDirectory := t.TempDir()
	cluster := devclustertest.Start(t, devclustertest.Options{
		Arguments: []string{"--object-faults", "none"}, Environment: []string{"ZORVANE_FAILPOINT_DIRECTORY=" + failpointDirectory},
	})
	// endNode signals a node, whose next process stops before it registers.
	endNode := func(name string, signal syscall.Signal) {
		require.NoError(t, os.WriteFile(filepath.Join(failpointDirectory, name), []byte("node/start=stop"), 0o600))
		cluster.SignalNode(name, signal)
		t.Cleanup(func() { _ = syscall.Kill(cluster.GetNode(name).PID, syscall.SIGCONT) })
	}
	s := startOperatorSession(t, cluster)
	s.runCase("stopped nodes", func(*testing.T) {
		endNode("query-worker-1", syscall.SIGTERM)
		endNode("writer-2", syscall.SIGTERM)
		s.waitForText(".node.warn", "query-worker-1 stopped")
		s.waitForText(".role", "writer 2/3")
		s.waitForText(".tile.warn", "0 down, 0 not ready, 2 stopped")
		s.waitForText(".problems li", "stopped without a drain in the last hour: query-worker-1, writer-2")
	})
	s.runCase("paused object store", func(t *testing.T) {
		s.waitForText(".node.ok", "object-store-0")
		pauseNodes(t, cluster, "object-store-0")
		s.waitForText(".node.error", "object-store-0 not ready")
	})
	s.runCase("usage without a gateway", func(*testing.T) {
		endNode("gateway-1", syscall.SIGKILL)
		s.waitForText(".node.error", "gateway-1 down")
		s.typeKeys("4")
		s.waitForText("main:has(h1) .notice.warn", "The usage counts are too low")
		s.waitForText("main:has(.two-columns) .notice.warn", "gateway-1")
	})
}
