package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRestoreWithoutTheLogFindsATrimThatTheLostStoreAllowed(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
	require.NoError(t, client.Recovery.AcceptRestoreLoss(ctx, false, nil, nil)) // The restore then lacks the whole log.
	status, err := records.Status(ctx, partition)
	require.NoError(t, err)
	finisher := newTestFinisher(client, records)
	finisher.Sleep = func(_ context.Context, duration time.Duration) bool {
		require.GreaterOrEqual(t, duration, recovery.TrimTimeout)
		markers, err := listMarkers(ctx, finisher.Store, "", nil)
		require.NoError(t, err)
		require.NotEmpty(t, markers, "the lost store must allow no further trim")
		require.NoError(t, records.Trim(ctx, partition, status.End))
		return true
	}
	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorIs(t, err, ErrIncompleteRestore)
	require.ErrorContains(t, err, lostCommitsProblem)
}

func TestGuardedOperationEndsWithinTheTrimTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		guarded := GuardQueue(queuetest.New(), func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.ErrorIs(t, guarded.Trim(t.Context(), 1, queue.Position{}), context.DeadlineExceeded)
		require.Equal(t, recovery.TrimTimeout, time.Since(start))
	})
}

// trimmingQueue trims a partition up to position during a scan of its records, after skippedScanCount scans.
type trimmingQueue struct {
	queue.Client
	position         queue.Position
	skippedScanCount int
}

func (q *trimmingQueue) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	if isScan := request.From.Offset == 0 && request.MaxBytes == 0; isScan {
		if q.skippedScanCount--; q.skippedScanCount < 0 {
			if err := q.Trim(ctx, request.Partition, q.position); err != nil {
				return queue.ReadResult{}, err
			}
		}
	}
	return q.Client.Read(ctx, request)
}

func TestLateTrimDuringTheScanOfRecords(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		skippedScanCount int
		isCommitted      bool
	}{
		"committed, before the fence":   {0, true},
		"committed, after the fence":    {1, true},
		"uncommitted, before the fence": {0, false},
		"uncommitted, after the fence":  {1, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			client, records, partition := startRestoredStore(t, clusterview.PartitionActive)
			status, err := records.Status(ctx, partition)
			require.NoError(t, err)
			if c.isCommitted {
				advance := metastore.Advance{Partition: partition, OwnerEpoch: 1, Next: clusterview.Position(status.End)}
				_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{advance}})
				require.NoError(t, err)
			}
			lostTenant := tenant.Ref{ID: "lost", Incarnation: 5}
			pointer := payload.Pointer{Extent: payload.Extent{Object: payload.Object{PayloadEpoch: 1, Size: 1}, Size: 1}, Tenant: lostTenant}
			_, err = records.Append(ctx, partition, lostTenant.ID, pointer.Encode())
			require.NoError(t, err)
			finisher := newTestFinisher(client, &trimmingQueue{records, status.End, c.skippedScanCount})
			_, err = finisher.Store.Put(ctx, pointer.Object.FormatName(), []byte{0})
			require.NoError(t, err)

			report, err := finisher.FinishRestore(ctx, false)
			if c.isCommitted {
				require.NoError(t, err)
				require.Equal(t, Report{IsLossless: true, RecoveredTenants: []tenant.Ref{lostTenant}}, report)
				return
			}
			require.ErrorIs(t, err, queue.ErrTrimmed)
			_, err = finisher.FinishRestore(ctx, false)
			require.ErrorContains(t, err, lostCommitsProblem)
		})
	}
}
