package ingestapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
)

// backlogHookClient calls beforeGetBacklog in each GetBacklog.
type backlogHookClient struct {
	queue.Client
	beforeGetBacklog func()
}

func (c backlogHookClient) GetBacklog(ctx context.Context, partition uint32, position queue.Position) (queue.Backlog, error) {
	c.beforeGetBacklog()
	return c.Client.GetBacklog(ctx, partition, position)
}

func TestTrimmedPeerKeysDoNotCountDuringRefresh(t *testing.T) {
	f, space, peer := newClaimFixture(5), newClaimSpace(), newClaimSpace()
	require.Equal(t, 5, f.measurePercent(t, space))
	peer.addRecord(dataPartitionID, 0, 100)
	f.trimOffset = 1
	checkUsage := func() { assert.EqualValues(t, 5, space.getUsedPercent()) }
	space.refreshUsage(backlogHookClient{Client: f, beforeGetBacklog: checkUsage}, &f.view, []*keyReport{peer.local})
	checkUsage()
}
