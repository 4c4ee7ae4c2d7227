package coordinator

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

var errTooManySnapshotWaits = apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable,
	"cannot establish the current snapshot, and too many queries of the tenant already wait for it")

// acquireSlot waits for one of the tenant's slots. After a nil result the caller must call state.querySlots.finish.
//
// Without a metastore quorum, each query that needs the current snapshot waits for catalogclient.StrictTimeout and fails. After
// the first such failure they wait without a slot, so that they do not delay the tenant's queries with AllowStale.
func (c *Coordinator) acquireSlot(ctx context.Context, request *queryclient.Request, state *tenantState, progress *queryProgress) error {
	concurrency := request.Tenant.Limits.QueryConcurrency
	maxWaitingCount := waitingPerSlot * (concurrency + 1)
	admitQuery := state.querySlots.admit
	if request.IsAlert {
		admitQuery = state.querySlots.admitAlert
	}
	admit := func() error {
		return progress.measureWait(queued, func() error { return admitQuery(ctx, concurrency, maxWaitingCount) })
	}
	if err := admit(); err != nil || request.AllowStale || request.Query.DescribesColumns || !state.isSnapshotUnavailable.Load() {
		return err
	}
	state.querySlots.finish()
	if state.snapshotWaits.admit(ctx, concurrency+maxWaitingCount, 0) != nil {
		return errTooManySnapshotWaits
	}
	_, err := c.listFiles(ctx, &queryclient.Request{Tenant: request.Tenant}, planWithoutFiles)
	if state.snapshotWaits.finish(); err != nil {
		return err
	}
	state.isSnapshotUnavailable.Store(false)
	return admit()
}
