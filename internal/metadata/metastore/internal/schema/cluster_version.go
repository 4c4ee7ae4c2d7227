package schema

import (
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// The cluster version only rises.
//
// Invariant: every node that has not stopped cleanly supports it. A registration compares the version's key, and a raise compares
// the records of all nodes.
const (
	ClusterVersionKey = ConfigPrefix + "version"
	// clusterVersionHeader does not follow valueFormatVersion, so that every release can read why it must not run.
	clusterVersionHeader = "\x01"
)

// EncodeClusterVersion returns the value of ClusterVersionKey.
func EncodeClusterVersion(version int) string { return clusterVersionHeader + strconv.Itoa(version) }

// DecodeClusterVersion returns [clusterview.FirstClusterVersion] if stored is nil.
func DecodeClusterVersion(stored *mvccpb.KeyValue) (int, error) {
	if stored == nil {
		return clusterview.FirstClusterVersion, nil
	}
	version, err := strconv.Atoi(strings.TrimPrefix(string(stored.Value), clusterVersionHeader))
	if err != nil {
		return 0, NewDecodeError(stored, err)
	}
	return version, nil
}
