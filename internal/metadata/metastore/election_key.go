package metastore

import "github.com/zorvane/zorvane/internal/platform/release"

// An election key has the controller's name, under its lease.
//
// Invariant: from cluster version 3 on, the controller's release serves the cluster version. A raise requires that there is no
// controller, and a campaign compares the version. The campaigns of earlier releases do not, but they wait for oldElectionKey to be
// deleted, and the raise to version 3 stores it without a name or a lease.
const (
	oldElectionKey = configPrefix + "controller"
	electionKey    = configPrefix + "election"
)

func selectElectionKey(clusterVersion int) string {
	if clusterVersion < release.ClusterVersion3 {
		return oldElectionKey
	}
	return electionKey
}
