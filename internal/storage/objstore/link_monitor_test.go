package objstore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// The store's latency exceeds the probe's timeout on every node, so no other node could do this node's work faster.
func TestUniformlySlowStoreImpairsNoNode(t *testing.T) {
	t.Parallel()
	const latency = 2500 * time.Millisecond
	store, backends := objstoretest.NewStore(1)
	backends[0].SetHook(func(ctx context.Context, _ objstoretest.Operation, _ string) error {
		retry.Sleep(ctx, latency)
		return ctx.Err()
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var isConfirmationRequested atomic.Bool
	store.MonitorLinks(ctx, objstore.LinkMonitor{
		IsReachedByOthers: func(ctx context.Context, _ string) bool {
			isConfirmationRequested.Store(true)
			return retry.Sleep(ctx, latency)
		},
		Report: func(impairment error) {
			assert.NoError(t, impairment)
			if isConfirmationRequested.Load() {
				cancel()
			}
			// An unanswered request makes the next check probe the endpoint.
			requestContext, cancelRequest := context.WithTimeout(ctx, time.Millisecond)
			defer cancelRequest()
			_, _ = store.Stat(requestContext, store.Locations()[0], objstore.AbsentObject)
		},
	})
	require.True(t, isConfirmationRequested.Load())
}
