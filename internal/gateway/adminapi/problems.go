package adminapi

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// listProblems returns everything that is wrong with the cluster, errors first. It is the only definition of health:
// `zorvane status` and the Cluster page show its result.
func listProblems(status *api.ClusterStatus, view *clusterview.View, controllerProblems []api.Problem) []api.Problem {
	problems := append([]api.Problem{}, slices.Concat(
		listMetastoreProblems(status),
		listRecoveryProblems(view),
		listNodeProblems(status),
		listPartitionProblems(status),
		listPlacementProblems(status),
		listPipelineProblems(status, view),
		listUpgradeProblems(status),
		controllerProblems,
	)...)
	raiseZoneSeverity(status, problems)
	slices.SortStableFunc(problems, func(a, b api.Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return problems
}

func listMetastoreProblems(status *api.ClusterStatus) (problems []api.Problem) {
	if status.Stale {
		problems = append(problems, api.NewProblem("metastore_unavailable", api.SeverityError, "the metastore has no quorum, so this status may be out of date"))
	} else if status.CountNodes(clusterview.MemberRole, func(api.NodeStatus) bool { return true }) > 0 && countVoters(status) == 0 {
		problems = append(problems, api.NewProblem("metastore_unavailable", api.SeverityError, "the metastore did not list its voters"))
	}
	return problems
}

func listNodeProblems(status *api.ClusterStatus) (problems []api.Problem) {
	for _, n := range status.Nodes {
		if n.Ready || n.Draining && status.CountPartitions(n.Name) == 0 {
			continue
		}
		code := "node_down"
		if n.Live {
			code = "node_unready"
		}
		problems = append(problems, api.NewProblem(code, api.SeverityError, "node %s: %s", n.Name, n.Reason))
	}
	var stoppedNames []string
	for _, n := range status.StoppedNodes {
		if !n.Draining {
			stoppedNames = append(stoppedNames, n.Name)
		}
	}
	if len(stoppedNames) > 0 {
		problems = append(problems, api.NewProblem("nodes_stopped", api.SeverityWarning,
			"these nodes were stopped without a drain in the last hour: %s. Start them, or run `zorvane node remove` for those that are not needed", strings.Join(stoppedNames, ", ")))
	}
	return problems
}

func listPartitionProblems(status *api.ClusterStatus) (problems []api.Problem) {
	if len(status.Partitions) == 0 {
		return []api.Problem{api.NewProblem("no_partitions", api.SeverityError, "no partition exists: the cluster needs a catalog and three queue nodes")}
	}
	for index := range status.Partitions {
		switch partition := &status.Partitions[index]; {
		case partition.State == string(clusterview.PartitionCreating): // It has no record yet.
		case partition.Error != "":
			problems = append(problems, api.NewProblem("partition_unavailable", api.SeverityError, "partition %d: %s", partition.ID, partition.Error))
		case partition.State == string(clusterview.PartitionActive) && partition.Kind != string(clusterview.PartitionClaims) && partition.Writer == "":
			problems = append(problems, api.NewProblem("partition_unassigned", api.SeverityError, "partition %d has no writer", partition.ID))
		}
	}
	return problems
}
