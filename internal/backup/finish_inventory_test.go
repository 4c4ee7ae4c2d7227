package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestQueueNodeThatAcceptsDataLossIsAProblem(t *testing.T) {
	view := clusterview.NewView(clusterview.ViewContents{Nodes: []clusterview.Node{{Name: "queue-0", Role: queue.Role}}})
	for acceptsDataLoss, expectedCount := range map[bool]int{false: 0, true: 1} {
		found, finisher := &inspection{}, Finisher{ListReplicas: func(context.Context, string) ([]queue.Replica, error) {
			return []queue.Replica{{AcceptsDataLoss: acceptsDataLoss}}, nil
		}}
		finisher.inspectQueueNodes(t.Context(), found, view, view.Nodes)
		require.Len(t, found.problems, expectedCount)
	}
}

func TestAdoptedClaimsPartitionKeepsItsShard(t *testing.T) {
	const partition, shardCount, shard = 30, 8, 5
	ctx := t.Context()
	client, records, _ := startRestoredStore(t, clusterview.PartitionActive)
	var status queue.Status
	for range 2 {
		var err error
		status, err = records.Status(ctx, partition)
		require.NoError(t, err)
		_, err = records.Append(ctx, partition, "", dedupclient.EncodeClaims([]dedupclient.Claim{{RequestID: [16]byte{shardCount + shard}}}))
		require.NoError(t, err)
	}
	require.NoError(t, records.Trim(ctx, partition, status.End))
	finisher := newTestFinisher(client, records)
	finisher.ReadUnknown = func(ctx context.Context, unknown queue.Partition, from queue.Position) (queue.ReadResult, error) {
		return records.Read(ctx, queue.ReadRequest{Partition: unknown.ID, From: from})
	}
	found := &inspection{unknownReplicas: []queue.Replica{{Partition: queue.Partition{ID: partition, Class: queue.ClassClaims}}}}
	require.NoError(t, finisher.acceptLoss(ctx, found, shardCount))
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	adopted, _ := view.GetPartition(partition)
	require.Equal(t, shard, adopted.ClaimShard)
}

// A queue node that was added after the backup is unknown to the restored store until it registers again.
func TestRestoreAdoptsPartitionsOfAQueueNodeThatRegistersAfterItBegan(t *testing.T) {
	t.Parallel()
	const partition = 30
	ctx := t.Context()
	client, records, _ := startStoreWithRestoreState(t, `{"revision": 1, "next_partition_id": 20}`, clusterview.PartitionActive)
	_, err := records.Append(ctx, partition, "first", []byte("record"))
	require.NoError(t, err)
	finisher := newTestFinisher(client, records)
	finisher.ListReplicas = func(context.Context, string) ([]queue.Replica, error) {
		return []queue.Replica{{Partition: queue.Partition{ID: partition}, WasWritten: true}}, nil
	}
	finisher.ListTenants = func(context.Context, string) ([]tenant.Ref, error) { return nil, nil }
	finisher.Sleep = func(context.Context, time.Duration) bool {
		registration := client.Register(nodetest.Start(t, queue.Role, "queue-3"))
		t.Cleanup(registration.Close)
		require.Eventually(t, func() bool { return registration.GetLease() != 0 }, time.Minute, time.Millisecond)
		return true
	}

	report, err := finisher.FinishRestore(ctx, true)
	require.NoError(t, err)
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	_, isAdopted := view.GetPartition(partition)
	require.True(t, isAdopted)
	require.Contains(t, report.Problems, "partition 30 was created after the restored revision")
}
