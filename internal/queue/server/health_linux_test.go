package server_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/queue"
)

// readReadiness returns the reason why the node is not ready, or "".
func (c *cluster) readReadiness(index int) string {
	url, _ := c.topology.GetNodeURL(formatNodeName(index))
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, url+"/readyz", nil)
	require.NoError(c.t, err)
	response, err := c.rpc.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return ""
	}
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

func TestNodeIsNotReadyWhileItsWritesFail(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 1)
	var original unix.Rlimit
	processID := c.processes[2].Process.Pid
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, nil, &original))
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil))
	c.waitUntil("the node reports the failed write", func() bool {
		_, _ = c.appendRecord(0, []byte("record"))
		return strings.Contains(c.readReadiness(2), "data WAL: write log file") && c.readMetric(2, "zorvane_queue_wal_unsynced_seconds") > 0
	})
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &original, nil))
	c.waitUntil("the node is ready", func() bool { return c.readReadiness(2) == "" })
}

func TestFullClaimsWALRefusesDataAndAcceptsClaims(t *testing.T) {
	t.Parallel()
	const dataPartition, claimsPartition = 0, 1
	c := startCluster(t, newTestConfig(), 1)
	payload := generatePayload(1, 200<<10)
	for range 3 * int(c.config.MaxClaimsBytes) / 2 / len(payload) {
		_, err := c.appendRecord(claimsPartition, payload)
		require.NotErrorIs(t, err, queue.ErrFull)
	}
	c.waitUntil("data is refused", func() bool {
		_, err := c.appendRecord(dataPartition, []byte("record"))
		return errors.Is(err, queue.ErrFull) && c.readMetric(0, "zorvane_queue_wal_full") == 1
	})
	status, err := c.client.Status(c.ctx, claimsPartition)
	require.NoError(t, err)
	require.NoError(t, c.client.Trim(c.ctx, claimsPartition, status.End))
	c.waitUntil("data is accepted", func() bool {
		_, err := c.appendRecord(dataPartition, []byte("record"))
		return err == nil
	})
}
