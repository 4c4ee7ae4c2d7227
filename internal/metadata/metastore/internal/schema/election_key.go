package schema

import "github.com/zorvane/zorvane/internal/platform/release"

// An election key has the controller's name, under its lease.
//
// Invariant: from cluster version 3 on, the controller's release serves the cluster version. A raise requires that there is no
// controller, and a campaign compares the version. The campaigns of earlier releases do not, but they wait for OldElectionKey to be
// deleted, and the raise to version 3 stores it without a name or a lease.
const (
	OldElectionKey = ConfigPrefix + "controller"
	ElectionKey    = ConfigPrefix + "election"
)

// SelectElectionKey returns the election key of a cluster with clusterVersion.
func SelectElectionKey(clusterVersion int) string {
	if clusterVersion < release.ClusterVersion3 {
		return OldElectionKey
	}
	return ElectionKey
}
