package ingestapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	dataPartitionID = 1
	// claimBudgetBytes makes one key take 1% of the budget.
	claimBudgetBytes = 100 * dedupclient.ClaimSize
)

// claimFixture is a queue with one claims partition and one data partition.
type claimFixture struct {
	queue.Client
	view          metastore.View
	storedPercent int64
	trimOffset    uint64
	err           error
}

func newClaimFixture(storedPercent int64) *claimFixture {
	return &claimFixture{storedPercent: storedPercent, view: metastore.View{NextPartitionID: 2, Partitions: []metastore.Partition{
		{Kind: metastore.PartitionClaims, State: metastore.PartitionActive, Members: [3]string{"a", "b", "c"}},
		{ID: dataPartitionID, Kind: metastore.PartitionOverflow, State: metastore.PartitionActive},
	}}}
}

func (f *claimFixture) GetBacklog(_ context.Context, partition uint32, _ queue.Position) (queue.Backlog, error) {
	if partition == dataPartitionID {
		return queue.Backlog{Status: queue.Status{Trimmed: queue.Position{Offset: f.trimOffset}}, UsedPercent: 99, BudgetBytes: 1}, f.err
	}
	return queue.Backlog{UsedPercent: f.storedPercent, BudgetBytes: claimBudgetBytes}, f.err
}

func (f *claimFixture) measurePercent(t *testing.T, space *claimSpace, peers ...*claimSpace) int {
	t.Helper()
	var reports []*keyReport
	for _, peer := range peers {
		report, err := peer.serveKeyReport(t.Context(), nil)
		require.NoError(t, err)
		reports = append(reports, report)
	}
	space.refreshUsage(f, &f.view, reports)
	return int(space.getUsedPercent())
}

func TestClaimSpaceCountsUnclaimedKeys(t *testing.T) {
	f, space := newClaimFixture(20), newClaimSpace()
	space.addRecord(dataPartitionID, 0, 15)
	require.Equal(t, 25, f.measurePercent(t, space))
	space.addRecord(dataPartitionID, 1, 25)
	require.EqualValues(t, 50, space.getUsedPercent(), "before the next measurement")
	f.err = queue.ErrUnavailable
	require.Equal(t, 50, f.measurePercent(t, space), "without a reply from the queue")
	f.err, f.storedPercent = nil, 100
	require.Equal(t, 100, f.measurePercent(t, space), "with a full disk")
	f.storedPercent = 20
	require.Equal(t, 50, f.measurePercent(t, space), "after a full disk")
	f.storedPercent = 60
	require.Equal(t, 60, f.measurePercent(t, space), "claimed but untrimmed keys count once")
	f.storedPercent, f.trimOffset = 5, 2
	require.Equal(t, 5, f.measurePercent(t, space), "after expiry")
	require.Empty(t, space.local.Backlogs)
}

func TestClaimSpaceCountsKeysOfOtherGateways(t *testing.T) {
	f, space, peer := newClaimFixture(0), newClaimSpace(), newClaimSpace()
	space.addRecord(dataPartitionID, 0, 20)
	peer.addRecord(dataPartitionID, 1, 30)
	require.Equal(t, 40, f.measurePercent(t, space, peer))
	f.storedPercent = 30
	require.Equal(t, 40, f.measurePercent(t, space, peer), "a repeated report adds nothing")
	require.Equal(t, 40, f.measurePercent(t, space), "after the peer has stopped")
	peer = newClaimSpace()
	peer.addRecord(dataPartitionID, 2, 5)
	require.Equal(t, 45, f.measurePercent(t, space, peer), "after the peer has restarted")
	f.view.Partitions = f.view.Partitions[:1]
	require.Equal(t, 30, f.measurePercent(t, space), "after the deletion of the data partition")
	f.measurePercent(t, space)
	require.Len(t, space.reports, 1)
}

func TestClaimSpaceEqualsStoredClaimsWhileWritersClaim(t *testing.T) {
	const recordKeyCount, windowRecordCount, untrimmedRecordCount = 2, 22, 2
	f, space := newClaimFixture(0), newClaimSpace()
	for offset := range int64(200) {
		space.addRecord(dataPartitionID, uint64(offset), recordKeyCount)
		f.storedPercent, f.trimOffset = recordKeyCount*min(offset, windowRecordCount), uint64(max(offset-untrimmedRecordCount, 0))
		require.EqualValues(t, f.storedPercent, f.measurePercent(t, space), "offset %d", offset)
	}
}

func TestPercentPerKeyFallsWithQueueNodeCount(t *testing.T) {
	partitions := []metastore.Partition{
		{Kind: metastore.PartitionClaims, Members: [3]string{"a", "b", "c"}},
		{Kind: metastore.PartitionClaims, Members: [3]string{"d", "e", "f"}},
	}
	require.InDelta(t, 0.5, computePercentPerKey(partitions, []*queue.Backlog{{BudgetBytes: claimBudgetBytes}, nil}), 1e-9)
}
