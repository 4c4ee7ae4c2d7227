package backup

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

// requireLossyRestore asserts that the restore has expectedProblem, and is finished only if the loss is accepted.
func requireLossyRestore(t *testing.T, finisher Finisher, expectedProblem string) {
	t.Helper()
	_, err := finisher.FinishRestore(t.Context(), false)
	require.ErrorIs(t, err, ErrIncompleteRestore)
	require.ErrorContains(t, err, expectedProblem)
	report, err := finisher.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.False(t, report.IsLossless)
}

func TestRecordedLossIsAProblem(t *testing.T) {
	t.Parallel()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	require.NoError(t, client.RecordLoss(t.Context(), clusterview.Loss{Partition: partition}))
	_, err := client.AcknowledgeLosses(t.Context())
	require.ErrorIs(t, err, metaapi.ErrRestoreUnfinished)
	requireLossyRestore(t, newTestFinisher(client, records), "unacknowledged loss")
}

func TestLossOnAQueueDiskIsAProblemUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	finisher := newTestFinisher(client, records)
	inspectDisk := func(lossTime int64, recorded []clusterview.Loss) *inspection {
		finisher.ListReplicas = func(context.Context, string) ([]queue.Replica, error) {
			return []queue.Replica{{Partition: queue.Partition{ID: partition}, LossTime: lossTime}}, nil
		}
		view := clusterview.NewView(clusterview.ViewContents{Nodes: []clusterview.Node{{Name: "queue-0", Role: queue.Role}}, Losses: recorded})
		found, err := finisher.inspectCluster(ctx, view, view.Nodes, history{})
		require.NoError(t, err)
		return found
	}
	const lossTime = 1_800_000_000_123_456_789
	found := inspectDisk(lossTime, nil)
	require.Len(t, found.problems, 1)
	require.NoError(t, finisher.acceptLoss(ctx, found, 1))
	require.NoError(t, client.Recovery.FinishRestore(ctx, false, recovery.RestoreEnds{}))
	_, err := client.AcknowledgeLosses(ctx)
	require.NoError(t, err)
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	require.Empty(t, inspectDisk(lossTime, view.Losses).problems)
	require.Len(t, inspectDisk(lossTime+1, view.Losses).problems, 1)
}

func TestLossOfTheLastEndThatAControllerReadIsAProblem(t *testing.T) {
	t.Parallel()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	leadership, err := client.Campaign(t.Context(), "catalog-0")
	require.NoError(t, err)
	state := fmt.Appendf(nil, `{"version": 1, "ends": {"%d": {"Offset": 3, "Checksum": 1}}}`, partition)
	_, err = leadership.SwapRecord(t.Context(), metastore.StateRecord{Name: "claim-expiry", Value: state})
	require.NoError(t, err)
	requireLossyRestore(t, newTestFinisher(client, records), "does not continue offset 3")
}

func TestMissingPayloadIsAProblem(t *testing.T) {
	t.Parallel()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	finisher := newTestFinisher(client, records)
	stored, missing := payload.Object{ID: [16]byte{1}, Size: 1}, payload.Object{ID: [16]byte{2}, Size: 1}
	_, err := finisher.Store.Put(t.Context(), stored.FormatName(), []byte{0})
	require.NoError(t, err)
	for _, object := range []payload.Object{stored, missing} {
		pointer := payload.Pointer{Extent: payload.Extent{Object: object, Size: 1}, Tenant: tenant.Ref{ID: "first", Incarnation: 1}}
		_, err := records.Append(t.Context(), partition, "first", pointer.Encode())
		require.NoError(t, err)
	}
	_, err = finisher.FinishRestore(t.Context(), false)
	require.ErrorIs(t, err, ErrIncompleteRestore)
	markerNames, err := listObjectNames(t.Context(), finisher.Store, objectPrefix)
	require.NoError(t, err)
	require.Empty(t, markerNames, "a refused restore must not fence the previous store")
	requireLossyRestore(t, finisher, "lacks 1 payload objects that the queue's records name, such as "+missing.FormatName())
}

func TestTrimmedRecordsWithoutACommitAreRecordedAsSkipped(t *testing.T) {
	t.Parallel()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	require.NoError(t, records.Trim(t.Context(), partition, records.ListRecords(partition)[0].Next))
	requireLossyRestore(t, newTestFinisher(client, records), lostCommitsProblem)
	view, err := client.LoadView(t.Context())
	require.NoError(t, err)
	require.True(t, view.IsRecordSkipped(partition, 0))
	require.False(t, view.IsRecordSkipped(partition, 1))
}
