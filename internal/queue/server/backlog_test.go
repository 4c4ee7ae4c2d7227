package server_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

func TestTailNamesTenantsAndUnreadRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 1)
	c.waitUntilBalanced()
	getTail := func() queue.Tail {
		backlog, err := c.client.GetBacklog(c.ctx, 0, queue.Position{})
		require.NoError(t, err)
		return backlog.Tail
	}
	require.Zero(t, getTail())
	for _, tenant := range []string{"a", "a", "b"} {
		_, err := c.client.Append(c.ctx, 0, tenant, []byte("record"))
		require.NoError(t, err)
	}
	ends := []queue.TenantEnd{{TenantHash: queue.HashTenant("a"), Offset: 2}, {TenantHash: queue.HashTenant("b"), Offset: 3}}
	require.ElementsMatch(t, ends, getTail().TenantEnds)
	require.EqualValues(t, 3, getTail().UnreadCount)

	result, err := c.client.Read(c.ctx, queue.ReadRequest{MaxBytes: 2 * len("record")})
	require.NoError(t, err)
	require.NoError(t, c.client.Trim(c.ctx, 0, result.Next))
	require.Equal(t, queue.Tail{TenantEnds: ends[1:], AttributedCount: 3, UnreadCount: 1}, getTail())

	c.stopNode(slices.Index([]string{formatNodeName(0), formatNodeName(1), formatNodeName(2)}, c.client.GetLeader(0).Name), syscall.SIGKILL)
	require.Equal(t, queue.Tail{TenantEnds: ends[1:], AttributedCount: 3}, getTail(), "the previous leader may have served the last record")
}
