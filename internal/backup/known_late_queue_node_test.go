package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/test/knownbugs"
)

// The partition and its members were added in the missing part of the change log.
func TestKnownBugRestoreMissesThePartitionsOfNewQueueNodesThatAreDown(t *testing.T) {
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
	if knownbugs.IsControl() {
		registration := client.Register(nodetest.Start(t, queue.Role, "queue-3"))
		t.Cleanup(registration.Close)
		require.Eventually(t, func() bool { return registration.GetLease() != 0 }, time.Minute, time.Millisecond)
	}
	report, err := finisher.FinishRestore(ctx, true)
	require.NoError(t, err)
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	_, isAdopted := view.GetPartition(partition)
	knownbugs.ReportResult(t, !isAdopted, "partition %d is adopted: %t, and the problems are %q", partition, isAdopted, report.Problems)
}
