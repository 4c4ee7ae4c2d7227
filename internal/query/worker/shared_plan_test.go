package worker

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/query/plan"
)

var joinRequest = plan.Request{SQL: "SELECT count(*) FROM logs a JOIN logs b ON a.n = b.n WHERE a.id IN (" + strings.Repeat("1, 2, 3, 4, ", 100) + "5)"}

func newWorkerWithMemory(memoryBytes int64) *Worker {
	return New(Config{CPUSlots: 2, MemoryBytes: memoryBytes}, nil, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
}

func TestMergeTasksOfOneQueryAreChargedForOnePlan(t *testing.T) {
	compiled, err := plan.Compile(joinRequest)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		w := newWorkerWithMemory(1 << 30)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		waitForCancellation := func(ctx context.Context, _ clusterview.Node, _ *FetchRequest) (*Result, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				request := &MergeRequest{Tenant: newTenant("a"), QueryID: "1", Query: joinRequest, Step: ReadInput, Sources: []MergeSource{{Stage: 1}}}
				_, err := w.RunMerge(ctx, request, waitForCancellation)
				assert.ErrorIs(t, err, context.Canceled)
			})
		}
		synctest.Wait()
		assert.Equal(t, compiled.Footprint.ByteCount, w.tenants[newTenant("a").Ref()].memory.plans.byteCount)
		cancel()
		group.Wait()
		require.Zero(t, w.GetQueryMemory())
		require.True(t, w.IsIdle())
	})
}

func TestSharedPlansMatchTheirRequests(t *testing.T) {
	w := newWorkerWithMemory(1 << 30)
	query := w.OpenQuery(newTenant("a"), "1")
	var releases []func()
	for _, request := range []plan.Request{
		{}, {Stage: 1}, {Stage: 2}, {Stage: 1, SortBound: new(int64(7))}, {Stage: 1, Start: new(int64(7))},
		{Stage: 1, Grid: plan.Grid{{TimeRange: plan.TimeRange{Max: 7}}}},
	} {
		request.SQL = joinRequest.SQL
		expected, err := plan.Compile(request)
		require.NoError(t, err)
		actual, release, err := query.compileShared(t.Context(), request)
		require.NoError(t, err)
		releases = append(releases, release)
		require.Equal(t,
			[]any{expected.Stage, expected.GetCacheKey(), expected.SortBound, expected.TimeRange, expected.Grid},
			[]any{actual.Stage, actual.GetCacheKey(), actual.SortBound, actual.TimeRange, actual.Grid})
	}
	_, _, err := query.compileShared(t.Context(), plan.Request{SQL: joinRequest.SQL, Stage: 99})
	require.ErrorContains(t, err, "stage 99")
	for _, release := range releases {
		release()
	}
	require.Empty(t, query.plans.entries)
	query.Close()
	require.Zero(t, w.GetQueryMemory())
	require.True(t, w.IsIdle())
}
