package search

import "github.com/zorvane/zorvane/internal/platform/release"

// Version selects the meaning of searches and of event_level(). A stored deletion or redact rule keeps the version with which it was
// saved, so the translation for a version must never change. The zero value has the meaning of Version1.
type Version uint8

// The values of Version.
const (
	Version1 Version = 1
	// Version2 matches an address or a dotted name only as a whole, and level: only by the event's one level.
	Version2 Version = 2
)

// SelectVersion returns the newest version that every node of a cluster with clusterVersion evaluates.
func SelectVersion(clusterVersion int) Version {
	if clusterVersion < release.ClusterVersion4 {
		return Version1
	}
	return Version2
}
