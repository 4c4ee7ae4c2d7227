package partitions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// surveyLosses surveys twice, and returns the recorded losses.
func (f *expiryFixture) surveyLosses() (losses []clusterview.Loss) {
	for range 2 {
		_ = f.surveyPartitions(f.t.Context()) // A loss of claimed records is returned as an error.
		_, err := f.alignConfirmedPositions(f.t.Context(), f.Views.GetView())
		require.NoError(f.t, err)
		view, err := f.Views.Refresh(f.t.Context())
		require.NoError(f.t, err)
		losses = view.Losses
	}
	return losses
}

func TestSurveyReplacesALostConfirmedPosition(t *testing.T) {
	f := newExpiryFixture(t)
	f.appendRecord(f.claimsID, []byte("kept"))
	rollBack := f.records.SavePartition(f.claimsID)
	f.appendRecord(f.claimsID, []byte("lost"))
	records := f.records.ListRecords(f.claimsID)
	require.NoError(t, f.leadership.RaiseConfirmedPosition(t.Context(), f.claimsID, clusterview.Position(records[1].Next)))
	require.Empty(t, f.surveyLosses())

	rollBack()
	losses := f.surveyLosses()
	require.Len(t, losses, 1)
	require.True(t, losses[0].IsClaims)
	confirmed, err := f.leadership.GetConfirmedPosition(t.Context(), f.claimsID)
	require.NoError(t, err)
	require.EqualValues(t, records[0].Next, confirmed)
}

func TestSurveyRecordsTheLossOfClaimedRecordsOfAnIdlePartition(t *testing.T) {
	f := newExpiryFixture(t)
	rollBack := f.records.SavePartition(f.dataID)
	f.appendRecord(f.dataID, []byte("lost"))
	advance := metastore.Advance{Partition: f.dataID, OwnerEpoch: 1, Next: clusterview.Position(f.records.ListRecords(f.dataID)[0].Next)}
	require.NoError(t, f.Partitions.RaiseClaimedPositions(t.Context(), []metastore.Advance{advance}))
	require.Empty(t, f.surveyLosses())

	rollBack()
	require.Len(t, f.surveyLosses(), 1)
	_, isLost := f.Views.GetView().FindLoss(0, f.dataID, 0)
	require.True(t, isLost)
}

func TestPartitionWithoutAConfirmedPositionIsCopiedFromTheNewerOfTwoLogs(t *testing.T) {
	f := newExpiryFixture(t)
	source, _ := f.Views.GetView().GetPartition(f.claimsID)
	source.State, source.Members = clusterview.PartitionDraining, [...]string{"deposed", "dead", "newest"}
	require.NoError(t, f.Partitions.RecordLoss(t.Context(), clusterview.Loss{Partition: source.ID, IsClaims: true})) // It deletes the position.
	created, err := f.leadership.CreatePartitions(t.Context(), clusterview.Partition{Kind: clusterview.PartitionClaims, State: clusterview.PartitionActive})
	require.NoError(t, err)
	claims := []dedupclient.Claim{{RequestID: [16]byte{1}}}
	ends := map[string]*queue.LogEnd{"deposed": {Term: 1, Position: queue.Position{Offset: 5}}}
	mover := dedupclient.LogMover{
		Queue: f.Queue, Store: f.leadership, Expiry: f.controller, SyncChangeLog: f.SyncChangeLog, IsStalled: func(uint32) bool { return true },
		ReadLogEnd: func(_ context.Context, name string, _ *uint32) (*queue.LogEnd, error) {
			if ends[name] == nil {
				return nil, queue.ErrUnavailable
			}
			return ends[name], nil
		},
		ReadPrefix: func(_ context.Context, _ string, request *queue.PrefixRequest) (*queue.PrefixRecords, error) {
			require.Equal(t, ends["newest"].Position, request.End)
			return &queue.PrefixRecords{Payloads: [][]byte{dedupclient.EncodeClaims(claims)}, NextOffset: 1}, nil
		},
	}
	log := []clusterview.Partition{source, created[0]}
	require.ErrorIs(t, mover.MoveClaims(t.Context(), log), metastore.ErrNoConfirmedPosition, "one member may lack committed claims")

	ends["newest"] = &queue.LogEnd{Term: 2, Position: queue.Position{Offset: 1, Checksum: 7}}
	require.NoError(t, mover.MoveClaims(t.Context(), log))
	f.claimsID = created[0].ID
	require.Equal(t, claims, f.listClaims())
}
