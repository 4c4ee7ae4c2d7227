package adminapi

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

func TestLossIsAnErrorUntilAcknowledged(t *testing.T) {
	ctx, client, registry := t.Context(), metastoretest.Start(t), prometheus.NewRegistry()
	views := client.WatchView("")
	registerLossGauge(registry, views.GetView)
	requireLossCount := func(expected int) {
		view, err := views.Refresh(ctx)
		require.NoError(t, err)
		require.Equal(t, expected == 0, api.ClusterStatus{Problems: listRecoveryProblems(view)}.IsHealthy())
		families, err := registry.Gather()
		require.NoError(t, err)
		require.Equal(t, expected, int(families[0].GetMetric()[0].GetGauge().GetValue()))
	}
	for _, loss := range []clusterview.Loss{{Partition: 1, EndOffset: 5, Time: time.Unix(1, 0)}, {Partition: 2, IsClaims: true}, {Partition: 1}} {
		require.NoError(t, client.RecordLoss(ctx, loss))
		requireLossCount(1)
		changed, err := client.AcknowledgeLosses(ctx)
		require.NoError(t, err)
		require.Len(t, changed, 1)
		requireLossCount(0)
	}
	_, isFound := views.GetView().FindLoss(0, 1, 4)
	require.True(t, isFound, "an acknowledged loss must still void its claims")
}
