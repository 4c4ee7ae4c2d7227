package dedup

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

// The data partitions of a lossFixture.
const firstPartition, secondPartition, thirdPartition = 1, 2, 3

// lossFixture claims the copies of one request as writers do, at a running deduplicator. Nothing is committed.
type lossFixture struct {
	t       *testing.T
	store   metastore.PartitionStore
	views   *metastore.Watcher
	records *queuetest.Queue
	client  dedupclient.Resolver
	// clientViews changes only in refreshView.
	clientViews delayedViews
}

func newLossFixture(t *testing.T) *lossFixture {
	store, n := metastoretest.Start(t), nodetest.Start(t, dedupclient.Role, "deduplicator-0")
	leadership, err := store.Campaign(t.Context(), "catalog-0")
	require.NoError(t, err)
	data := clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive}
	_, err = leadership.CreatePartitions(t.Context(), data, data, data, clusterview.Partition{Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive})
	require.NoError(t, err)
	f := &lossFixture{t: t, store: store.PartitionStore, views: store.WatchView(""), records: queuetest.New()}
	f.client = dedupclient.Resolver{Claimer: dedupclient.NewClient(n.RPC, &f.clientViews, f.store), Views: &f.clientViews, Store: f.store, Queue: f.records}
	t.Cleanup(store.Register(n).Close)
	server := NewServer(n, f.views, f.records)
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, server.Run(t.Context())) })
	t.Cleanup(group.Wait)
	require.Eventually(t, func() bool { return server.CheckLoaded() == nil }, time.Minute, 5*time.Millisecond)
	return f
}

func (f *lossFixture) refreshView(t require.TestingT) {
	view, err := f.views.Refresh(f.t.Context())
	require.NoError(t, err)
	f.clientViews.Store(view)
}

func (f *lossFixture) appendCopy(partition uint32) dedupclient.Location {
	result, err := f.records.Append(f.t.Context(), partition, "", []byte("record"))
	require.NoError(f.t, err)
	return dedupclient.Location{Partition: partition, Offset: result.Offset}
}

// prepareCopy reads the copy's partition from its start, in the epoch that the client's view has.
func (f *lossFixture) prepareCopy(location dedupclient.Location) (dedupclient.Scope, error) {
	partition, _ := f.clientViews.GetView().GetPartition(location.Partition)
	next := clusterview.Position(f.records.ListRecords(partition.ID)[location.Offset].Next)
	scope := dedupclient.Scope{OwnerEpochs: map[uint32]uint64{partition.ID: partition.OwnerEpoch}}
	return scope, dedupclient.PrepareClaims(f.t.Context(), f.store, f.records, []metastore.Advance{{Partition: partition.ID, OwnerEpoch: partition.OwnerEpoch, Next: next}})
}

func buildClaims(location dedupclient.Location) []dedupclient.Claim {
	return []dedupclient.Claim{{RequestID: newRequestID(1), Location: location}}
}

// claimCopy repeats the claim until it has an answer, and returns the winner.
func (f *lossFixture) claimCopy(location dedupclient.Location) (winner dedupclient.Location) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		f.refreshView(t)
		scope, err := f.prepareCopy(location)
		require.NoError(t, err)
		outcome, err := f.client.Resolve(f.t.Context(), scope, buildClaims(location))
		require.NoError(t, err)
		winner = outcome.Winners[0]
	}, time.Minute, 5*time.Millisecond)
	return winner
}

// loseWinner lets a new copy win, and rolls its partition back.
func (f *lossFixture) loseWinner(partition uint32) {
	rollBack, location := f.records.SavePartition(partition), f.appendCopy(partition)
	require.Equal(f.t, location, f.claimCopy(location))
	rollBack()
}

func TestOneResentCopyReplacesALostWinner(t *testing.T) {
	for name, test := range map[string]struct{ lostPartitions, resentPartitions []uint32 }{
		"in another partition": {[]uint32{firstPartition}, []uint32{secondPartition, firstPartition}},
		"at the reused offset": {[]uint32{firstPartition}, []uint32{firstPartition, firstPartition, secondPartition}},
		"after three losses":   {[]uint32{firstPartition, secondPartition, firstPartition}, []uint32{thirdPartition, secondPartition, firstPartition}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t)
			for _, partition := range test.lostPartitions {
				f.loseWinner(partition)
			}
			var copies []dedupclient.Location
			for _, partition := range test.resentPartitions {
				copies = append(copies, f.appendCopy(partition))
			}
			for _, location := range append(copies, copies...) {
				require.Equal(t, copies[0], f.claimCopy(location))
			}
			require.Len(t, f.clientViews.GetView().Losses, len(test.lostPartitions))
		})
	}
}

// The second restore undoes the loss that the first has recorded, and records both losses in the order of their partitions.
func TestResentCopyWinsAfterTheSameBackupIsRestoredTwice(t *testing.T) {
	t.Parallel()
	f := newLossFixture(t)
	original, resent := f.appendCopy(secondPartition), f.appendCopy(firstPartition)
	require.Equal(t, original, f.claimCopy(original))
	firstRestore := f.clientViews.GetView().GetContents()
	firstRestore.Losses = []clusterview.Loss{{Partition: secondPartition, EndOffset: 1, IsSkipped: true}}
	f.clientViews.Store(clusterview.NewView(firstRestore))
	scope, err := f.prepareCopy(resent)
	require.NoError(t, err)
	outcome, err := f.client.Resolve(f.t.Context(), scope, buildClaims(resent))
	require.NoError(t, err)
	require.Equal(t, resent, outcome.Winners[0])

	for _, partition := range []uint32{firstPartition, secondPartition} {
		require.NoError(t, f.store.RecordLoss(t.Context(), clusterview.Loss{Partition: partition, EndOffset: 1, IsSkipped: true}))
	}
	expected := f.appendCopy(thirdPartition)
	require.Equal(t, expected, f.claimCopy(expected))
	require.Equal(t, expected, f.claimCopy(f.appendCopy(firstPartition)))
}

func TestWinnerThatSurvivesALossStillWins(t *testing.T) {
	f := newLossFixture(t)
	survivor := f.appendCopy(firstPartition)
	require.Equal(t, survivor, f.claimCopy(survivor))
	rollBack := f.records.SavePartition(firstPartition)
	require.Equal(t, survivor, f.claimCopy(f.appendCopy(firstPartition)))
	rollBack()
	require.Equal(t, survivor, f.claimCopy(survivor))
	require.Equal(t, survivor, f.claimCopy(f.appendCopy(secondPartition)))
}

func TestStaleWritersCannotUseOrRenewALostClaim(t *testing.T) {
	f := newLossFixture(t)
	rollBack, lost := f.records.SavePartition(firstPartition), f.appendCopy(firstPartition)
	require.Equal(t, lost, f.claimCopy(lost))
	lostScope, err := f.prepareCopy(lost)
	require.NoError(t, err)
	rollBack()

	resent := f.appendCopy(secondPartition)
	scope, err := f.prepareCopy(resent)
	require.NoError(t, err)
	_, err = f.client.Resolve(f.t.Context(), scope, buildClaims(resent))
	require.ErrorIs(t, err, queue.ErrDiverged)
	_, err = f.client.Resolve(f.t.Context(), scope, buildClaims(resent))
	require.ErrorContains(t, err, "lacks the loss")

	f.refreshView(t)
	_, err = f.client.Resolve(f.t.Context(), lostScope, buildClaims(lost))
	require.ErrorIs(t, err, metaapi.ErrFenced)
	require.Equal(t, resent, f.claimCopy(resent))
}
