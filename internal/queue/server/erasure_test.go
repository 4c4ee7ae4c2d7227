package server_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

func (c *cluster) containsText(index int, text []byte) bool {
	paths, err := filepath.Glob(filepath.Join(c.getDataDirectory(index), "wal", "data", "*"))
	require.NoError(c.t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		contents, err := os.ReadFile(path)
		return err != nil || bytes.Contains(contents, text) // A file that was just renamed may have the text.
	})
}

func TestTrimmedRecordLeavesEveryDiskBesideABacklog(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.MaxDataBytes, config.ErasureDelay = 16<<20, 500*time.Millisecond
	c := startCluster(t, config, 2)
	secret, backlog := []byte("text of a deleted tenant"), generatePayload(1, 700<<10) // A log file has 1 MiB.
	_, err := c.appendRecord(0, secret)
	require.NoError(t, err)
	_, err = c.appendRecord(1, backlog)
	require.NoError(t, err)
	c.waitUntil("the third node has the record", func() bool { return c.containsText(2, secret) })
	c.stopNode(2, syscall.SIGKILL)
	_, end := c.readAll(0, queue.Position{})
	require.NoError(t, c.client.Trim(c.ctx, 0, end))

	c.startNode(2)
	c.waitUntil("no disk has the record", func() bool {
		return !c.containsText(0, secret) && !c.containsText(1, secret) && !c.containsText(2, secret)
	})
	records, _ := c.readAll(1, queue.Position{})
	require.Equal(t, [][]byte{backlog}, records)
}
