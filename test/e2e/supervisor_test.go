package e2e

import (
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func getStatus(t *testing.T, url string) int {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestSupervisor(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{})

	t.Run("only health checks need no credential", func(t *testing.T) {
		for _, n := range cluster.ListNodes("") {
			require.Equal(t, http.StatusOK, getStatus(t, n.InternalURL+"/healthz"), n.Name)
			require.Equal(t, http.StatusUnauthorized, getStatus(t, n.InternalURL+"/metrics"), n.Name)
		}
		require.Equal(t, http.StatusForbidden, getStatus(t, cluster.GetNode("object-store-0").URL+"/zorvane"))
		require.Equal(t, http.StatusUnauthorized, getStatus(t, cluster.GetNode("gateway-0").URL+"/admin/v1/tenants"))
	})

	t.Run("refuses a directory that is in use", func(t *testing.T) {
		output, err := exec.Command(devclustertest.GetBinary(t), "dev", "--data-dir", cluster.Directory).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "another cluster is running")
	})

	t.Run("restarts an exited node and leaves a stopped one", func(t *testing.T) {
		killed, stopped := cluster.GetNode("writer-0"), cluster.GetNode("writer-1")
		cluster.SignalNode(stopped.Name, syscall.SIGSTOP)
		cluster.SignalNode(killed.Name, syscall.SIGKILL)
		require.Eventually(t, func() bool { return cluster.GetNode(killed.Name).PID != killed.PID }, devclustertest.Timeout, 50*time.Millisecond)
		require.Equal(t, killed.URL, cluster.GetNode(killed.Name).URL)
		require.Equal(t, stopped, cluster.GetNode(stopped.Name))
	})

	t.Run("ends every node on SIGTERM", func(t *testing.T) {
		nodes := cluster.ListNodes("")
		cluster.Stop(syscall.SIGTERM)
		for _, n := range nodes {
			require.ErrorIs(t, syscall.Kill(n.PID, 0), syscall.ESRCH, n.Name)
		}
	})
}
