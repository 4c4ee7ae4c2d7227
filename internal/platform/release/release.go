// Package release identifies this build, and the cluster versions that it can serve.
//
// The cluster version says which stored formats and messages nodes may produce. docs/development.md has the rules for adding one.
package release

import (
	"fmt"
	"runtime/debug"
)

// A release serves the newest cluster version of the previous release, and adds at most one.
const (
	MinClusterVersion = 2
	MaxClusterVersion = 4
)

// ClusterVersion3 is the first cluster version at which nodes may produce what the release of version 2 cannot read.
const ClusterVersion3 = 3

// ClusterVersion4 is the first cluster version at which nodes may produce what the release of version 3 cannot read.
const ClusterVersion4 = 4

// name is set by the release script.
var name string

// GetName returns the name of the release. Other builds report the version that the go command recorded.
func GetName() string {
	if info, isFound := debug.ReadBuildInfo(); isFound && name == "" {
		return info.Main.Version
	}
	return name
}

// UnsupportedVersionError means that this release must not run in a cluster.
type UnsupportedVersionError struct{ ClusterVersion int }

func (e UnsupportedVersionError) Error() string {
	remedy := "install a newer release"
	if e.ClusterVersion == 1 {
		remedy = "stop all nodes of earlier releases"
	} else if e.ClusterVersion < MinClusterVersion {
		remedy = "upgrade to each release in between, and run `zorvane cluster raise-version` after each"
	}
	return fmt.Sprintf("the cluster version is %d, and release %s serves versions %d to %d: %s", e.ClusterVersion, GetName(), MinClusterVersion, MaxClusterVersion, remedy)
}

// CheckClusterVersion returns an [UnsupportedVersionError] unless this release serves version.
func CheckClusterVersion(version int) error {
	if version < MinClusterVersion || version > MaxClusterVersion {
		return UnsupportedVersionError{version}
	}
	return nil
}
