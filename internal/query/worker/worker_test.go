package worker

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
)

func newTestWorker() *Worker {
	return New(Config{CPUSlots: 1, MemoryBytes: 3200}, nil, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
}

func newTenant(id string) tenant.Tenant {
	return tenant.Tenant{ID: id, Incarnation: 1, Limits: tenant.DefaultLimits()}
}

func TestLargeQueriesLeaveMemoryForSmallOnes(t *testing.T) {
	w := newTestWorker()
	large, second, small := w.OpenQuery(newTenant("noisy"), "1"), w.OpenQuery(newTenant("noisy"), "2"), w.OpenQuery(newTenant("quiet"), "3")
	require.NoError(t, large.Budget().Reserve(2400))
	require.Equal(t, queryclient.CodeMemoryLimit, apierror.From(large.Budget().Reserve(1)).Code)
	require.Equal(t, CodeMemoryExhausted, apierror.From(second.Budget().Reserve(1)).Code)
	require.NoError(t, small.Budget().Reserve(100))
	for _, query := range []*Query{large, second, small} {
		query.Close()
	}
	require.Zero(t, w.GetQueryMemory())
	require.Empty(t, w.tenants)
}

func TestThreadReleasesItsSlotOnPanicAndDuringIO(t *testing.T) {
	query := newTestWorker().OpenQuery(newTenant("a"), "1")
	defer query.Close()
	thread := query.NewThread()
	require.Equal(t, CodePanic, apierror.From(thread.Run(t.Context(), func() error { panic("injected") })).Code)
	require.NoError(t, thread.Run(t.Context(), func() error {
		return thread.block(func() error { return query.NewThread().Run(t.Context(), func() error { return nil }) })
	}))
}

func TestCoalesceRanges(t *testing.T) {
	ranges := []segment.Range{
		{Offset: 10 << 20, Size: 3 << 20},
		{Offset: 0, Size: 100},
		{Offset: 100 + maxGapBytes, Size: 50},
		{Offset: 13 << 20, Size: 2 << 20},
		{Offset: 20, Size: 10},
	}
	require.Equal(t, []coalescedRead{
		{location: segment.Range{Offset: 0, Size: 150 + maxGapBytes}, indexes: []int{1, 4, 2}},
		{location: ranges[0], indexes: []int{0}},
		{location: ranges[3], indexes: []int{3}},
	}, coalesceRanges(ranges, []int{0, 1, 2, 3, 4}, maxGapBytes))
}
