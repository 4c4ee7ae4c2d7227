package server_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

// appendPointer repeats an append to partition 0 until a leader has decided on it.
func (c *cluster) appendPointer(reference queue.Reference) (result queue.AppendResult, err error) {
	c.waitUntil("a leader answers", func() bool {
		result, err = c.client.AppendPointer(c.ctx, 0, "tenant", []byte("pointer"), reference)
		return err == nil || errors.Is(err, queue.ErrPointerRefused)
	})
	return result, err
}

func TestFloorSurvivesTrimAndRestartWithoutRefusingEarlierPointers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTestConfig(), 1)
	c.waitUntilBalanced()
	_, err := c.appendPointer(queue.Reference{PayloadEpoch: 5})
	require.ErrorIs(t, err, queue.ErrPointerRefused, "the partition has no floor")
	_, err = c.client.RaiseFloor(c.ctx, 0, 5)
	require.NoError(t, err)
	for range 2 {
		_, err = c.appendPointer(queue.Reference{PayloadEpoch: 5})
		require.NoError(t, err)
	}
	for _, floor := range []uint64{7, 6} {
		status, err := c.client.RaiseFloor(c.ctx, 0, floor)
		require.NoError(t, err)
		require.EqualValues(t, 2, status.End.Offset)
	}

	var position queue.Position
	for range 2 {
		result, err := c.client.Read(c.ctx, queue.ReadRequest{From: position, MaxBytes: 1})
		require.NoError(t, err)
		position = result.Next
		require.NoError(t, c.client.Trim(c.ctx, 0, position))
		for index := range queue.ReplicaCount {
			c.stopNode(index, syscall.SIGKILL)
		}
		for index := range queue.ReplicaCount {
			c.startNode(index)
		}
		_, err = c.appendPointer(queue.Reference{PayloadEpoch: 6})
		require.ErrorIs(t, err, queue.ErrPointerRefused)
		status, err := c.client.Status(c.ctx, 0)
		require.NoError(t, err)
		require.EqualValues(t, 2, status.End.Offset)
	}
	_, err = c.appendPointer(queue.Reference{PayloadEpoch: 7})
	require.NoError(t, err)
}

func TestReferencedBytesCountTowardBacklogReadsAndBudget(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.MaxDataBytes = 64 << 20
	c := startCluster(t, config, 1)
	c.waitUntilBalanced()
	_, err := c.client.RaiseFloor(c.ctx, 0, 1)
	require.NoError(t, err)
	reference := queue.Reference{PayloadEpoch: 1, Bytes: 30 << 20}
	for count := 1; count <= 3; count++ {
		result, err := c.appendPointer(reference)
		require.NoError(t, err)
		require.EqualValues(t, count*(30<<20+len("pointer")), result.BacklogBytes)
	}
	backlog, err := c.client.GetBacklog(c.ctx, 0, queue.Position{})
	require.NoError(t, err)
	require.Equal(t, []queue.TenantEnd{{TenantHash: queue.HashTenant("tenant"), Offset: 3}}, backlog.TenantEnds)
	c.waitUntil("the budget is used up", func() bool {
		_, err := c.appendPointer(queue.Reference{PayloadEpoch: 1})
		return err != nil
	})
	inline, err := c.appendRecord(0, []byte("record"))
	require.NoError(t, err)
	require.Greater(t, inline.BacklogBytes, int64(90<<20))

	result, err := c.client.Read(c.ctx, queue.ReadRequest{MaxBytes: 61 << 20})
	require.NoError(t, err)
	require.Len(t, result.Records, 2)
	require.NoError(t, c.client.Trim(c.ctx, 0, result.Next))
	c.waitUntil("the trim has freed the budget", func() bool {
		result, err := c.appendPointer(queue.Reference{PayloadEpoch: 1})
		return err == nil && result.NodeBytes > 30<<20
	})
}
