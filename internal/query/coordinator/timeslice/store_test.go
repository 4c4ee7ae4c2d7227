package timeslice

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestEvictionSparesSmallTenantsAndRepeatedWindows(t *testing.T) {
	const capacity, windowBytes = 1 << 20, 50 << 10
	store := NewStore(capacity, Dependencies{Metrics: prometheus.NewRegistry()})
	openWindow := func(tenantID string, number int) *Window {
		p, err := plan.Compile(plan.Request{SQL: fmt.Sprint("SELECT count(*) FROM logs WHERE a = ", number)})
		require.NoError(t, err)
		opened := store.Open(t.Context(), tenant.Tenant{ID: tenantID, Limits: tenant.DefaultLimits()}, p, OpenOptions{})
		store.publishLocked(opened.window, &sliceSet{leaves: []slice{newSlice(queryresult.Slice{Partial: queryresult.Partial{make([]byte, windowBytes)}})}})
		require.LessOrEqual(t, store.GetSize(), int64(capacity))
		return opened
	}
	for number := range 5 {
		openWindow("quiet", number)
	}
	openWindow("noisy", 0)
	openWindow("noisy", 0)
	for number := range 100 {
		openWindow("noisy", 1+number)
	}
	require.True(t, openWindow("noisy", 0).IsRepeated)
	require.False(t, openWindow("noisy", 1).IsRepeated)
	for number := range 5 {
		require.True(t, openWindow("quiet", number).IsRepeated)
	}
	for number := range 24 {
		openWindow("noisy", number/2)
	}
	require.Less(t, store.getMaxLeafBytesLocked(openWindow("noisy", 0).window), store.getMaxLeafBytesLocked(openWindow("quiet", 0).window), "wider leaves over the share")
}
