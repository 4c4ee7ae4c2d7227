package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	queueclient "github.com/zorvane/zorvane/internal/queue/client"
)

func TestSecondProcessOfANameTakesOverFromTheLiveFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 1)
	_, err := c.appendRecord(0, []byte("record"))
	require.NoError(t, err)
	first := c.processes[0]
	t.Cleanup(func() {
		_ = first.Process.Kill()
		_ = first.Wait()
	})
	firstURL, _ := c.topology.GetNodeURL(formatNodeName(0))
	c.startNodeInDirectory(0, c.getDataDirectory(0)+"-second")
	c.waitUntil("the second process is registered", func() bool {
		url, isKnown := c.topology.GetNodeURL(formatNodeName(0))
		return isKnown && url != firstURL
	})

	newClient := queueclient.New(c.rpc, c.topology)
	for _, client := range []*queueclient.Client{c.client, newClient} {
		c.client = client
		c.waitUntilBalanced()
		payloads, _ := c.readAll(0, queue.Position{})
		require.Contains(t, payloads, []byte("record"))
		client.Close()
	}
}
