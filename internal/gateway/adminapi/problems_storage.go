package adminapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/query/routing"
)

// maxHealthyLagSeconds is the freshness that the cluster promises.
const maxHealthyLagSeconds = 30

// readControllerHealth reports a controller that does not answer as a problem, since nothing else checks the stored objects.
func (a *API) readControllerHealth(ctx context.Context) catalogclient.Health {
	health, err := catalogclient.ReadHealth(ctx, a.node.RPC, a.Views.GetView)
	if err != nil {
		health.Problems = []api.Problem{api.NewProblem("controller_unavailable", api.SeverityError, "the state of the stored objects is unknown, as the controller did not answer: %v", err)}
	}
	return health
}

// listPipelineProblems returns what keeps acknowledged events from being committed, compacted or queried.
func listPipelineProblems(status *api.ClusterStatus, view *clusterview.View) (problems []api.Problem) {
	if view.IsFull {
		problems = append(problems, api.NewProblem("metastore_full", api.SeverityError, "the metastore is at --max-size-bytes, so nothing is committed"))
	}
	if index := slices.IndexFunc(status.Partitions, func(partition api.PartitionStatus) bool { return partition.IsFull }); index >= 0 {
		problems = append(problems, api.NewProblem("queue_full", api.SeverityError, "partition %d refuses appends: most of %s have a full disk, or are at --max-data-bytes or --max-claims-bytes",
			status.Partitions[index].ID, strings.Join(status.Partitions[index].Members, ", ")))
	}
	for _, role := range []string{catalogclient.Role, writerclient.Role, dedupclient.Role, "compactor", routing.Role} {
		if !slices.ContainsFunc(view.ListNodes(role), clusterview.Node.IsAvailable) {
			problems = append(problems, api.NewProblem("role_unavailable", api.SeverityError, "no %s node is available", role))
		}
	}
	for index := range status.Partitions {
		if partition := &status.Partitions[index]; partition.LagSeconds >= maxHealthyLagSeconds && partition.Error == "" {
			problems = append(problems, api.NewProblem("partition_lagging", api.SeverityError, "partition %d has a backlog of %d records (%s) that is at least %.0f s old; its writer is %s",
				partition.ID, partition.LagRecords, humanize.IBytes(uint64(partition.LagBytes)), partition.LagSeconds, cmp.Or(partition.Writer, "not assigned")))
		}
	}
	return problems
}
