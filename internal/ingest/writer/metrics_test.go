package writer

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// ZorvaneCommitsStalled fires only while the count of commit_seconds is constant.
func TestFailedCommitIsNotCounted(t *testing.T) {
	f := newFixture(t)
	w := &writer{Dependencies: f.Dependencies, metrics: newMetrics(prometheus.NewRegistry())}
	pack := &pendingPack{}
	pack.commit.Advances = []metastore.Advance{{Partition: f.partitions[0].ID, Previous: clusterview.Position{Offset: 1}, Next: clusterview.Position{Offset: 2}}}
	require.Error(t, w.commitPack(t.Context(), pack))

	registry := prometheus.NewRegistry()
	registry.MustRegister(w.metrics.commitSeconds)
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Zero(t, families[0].GetMetric()[0].GetHistogram().GetSampleCount())
}
