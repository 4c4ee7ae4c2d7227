package adminapi

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
)

func TestStatusReportsAFullQueue(t *testing.T) {
	var a API
	client := queuetest.New()
	a.Queue = client
	for _, usedPercent := range []int64{99, 100} {
		client.UsedPercent.Store(usedPercent)
		status := api.ClusterStatus{Partitions: a.collectPartitionStatuses(t.Context(), []clusterview.Partition{{Kind: clusterview.PartitionShared}})}
		problems := listPipelineProblems(&status, &clusterview.View{})
		require.Equal(t, usedPercent == 100, slices.ContainsFunc(problems, func(problem api.Problem) bool { return problem.Code == "queue_full" }))
	}
}

func TestStatusReportsAMissingWriter(t *testing.T) {
	expected := api.NewProblem("role_unavailable", api.SeverityError, "no writer node is available")
	for _, isLive := range []bool{false, true} {
		view := &clusterview.View{Nodes: []clusterview.Node{{Name: "writer-0", Role: "writer", IsLive: isLive}}}
		require.Equal(t, !isLive, slices.Contains(listPipelineProblems(&api.ClusterStatus{}, view), expected))
	}
}
