package timeslice

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCheckpointReplacesOnlyWindowsWithoutARunningUpdate(t *testing.T) {
	for _, isUpdating := range []bool{false, true} {
		store, saved := NewStore(1<<20, Dependencies{Metrics: prometheus.NewRegistry()}), newSavedWindow()
		owner := store.getTenantLocked(tenant.Tenant{ID: "acme"})
		own := store.addWindowLocked(owner, saved.key, saved.bounds, time.Now())
		if isUpdating {
			own.lock <- struct{}{}
		}
		store.addSavedWindowsLocked(owner, []savedWindow{saved})
		require.Len(t, owner.plans[saved.key], 1)
		require.Equal(t, isUpdating, owner.plans[saved.key][0] == own)
	}
}
