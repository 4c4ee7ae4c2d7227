package timeslice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/checkpoint"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestCopiesAreDroppedAtTheNextCheckpointOfTheirCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore(1<<30, Dependencies{UsesCheckpoints: func() bool { return true }, Metrics: prometheus.NewRegistry()})
		owner, saved := tenant.Tenant{ID: "acme"}, newSavedWindow()
		saved.usedAt = time.Now()
		store.addSavedWindowsLocked(store.getTenantLocked(owner), []savedWindow{saved})
		time.Sleep(time.Second)
		store.writeCheckpoints(t.Context())
		require.Positive(t, store.GetSize())

		store.directory = map[tenant.Ref][]checkpoint.Object{owner.Ref(): {{CreatedAt: time.Now()}}}
		store.writeCheckpoints(t.Context())
		require.Zero(t, store.GetSize())
	})
}
