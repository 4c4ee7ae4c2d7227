package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/release"
)

// getReleaseBinary returns the path of a build of the release that introduced clusterVersion, or skips the test.
func getReleaseBinary(t *testing.T, clusterVersion int) string {
	variable := fmt.Sprint("ZORVANE_RELEASE_BINARY_", clusterVersion)
	path := os.Getenv(variable)
	if path == "" {
		t.Skipf("%s does not name a build of the release of cluster version %d", variable, clusterVersion)
	}
	return path
}

func TestRollingUpgradeFromEarlierReleasesUnderLoad(t *testing.T) {
	t.Parallel()
	for version := release.MinClusterVersion; version < release.MaxClusterVersion; version++ {
		t.Run(fmt.Sprint("version-", version), func(t *testing.T) { testRollingUpgrade(t, version) })
	}
}

func testRollingUpgrade(t *testing.T, previousVersion int) {
	previousBinary, nextVersion := getReleaseBinary(t, previousVersion), fmt.Sprint(previousVersion+1)
	t.Parallel()
	d := newDeployment(t)
	d.binary, d.usesBulkPath, d.environment["COMPACTION_INTERVAL"] = previousBinary, true, "5s"
	d.bootstrapCluster()
	d.startNodes("compactor-1")
	allNodes := slices.Concat(metastoreNodes, objectStoreNodes, clientNodes, []string{"compactor-1"})
	firstNodes := slices.DeleteFunc(slices.Clone(allNodes), func(name string) bool { return name != getRole(name)+"-0" })
	a := d.createAccount("retried")
	var private *privacyAccount
	if previousVersion >= release.ClusterVersion3 {
		private = d.createPrivacyAccount("private")
	}
	// Each step is followed by a retry of every earlier request.
	requireRetriesAreDropped := func() {
		if private != nil {
			private.runRound()
		}
		for index := range a.eventCount {
			a.sendEvent(index)
		}
		a.sendEvents(5)
		require.NoError(t, d.admin.Compact(t.Context()))
		require.NoError(t, a.checkEachEventIsVisibleOnce(t.Context()))
	}
	load := d.startLoad()
	requireRetriesAreDropped()

	d.rollNodes("", allNodes...)
	requireRetriesAreDropped()

	// One node of each role opens what this release has written.
	d.rollNodes(previousBinary, firstNodes...)
	requireRetriesAreDropped()
	d.runCommand("verify", "--depth", "decode")
	_, stderr, err := runWithTimeout(t, d.newCommand("cluster", "raise-version", nextVersion))
	require.Error(t, err)
	require.Contains(t, stderr, "nodes_outdated")

	d.rollNodes("", firstNodes...)
	d.runCommand("cluster", "raise-version", nextVersion)
	require.Regexp(t, "CLUSTER VERSION +"+nextVersion, d.runCommand("status", "--wait", "2m"))
	requireRetriesAreDropped()
	load.finish()
	d.runCommand("verify", "--depth", "decode")

	d.stopNode("catalog-0")
	d.binary = previousBinary
	d.startNode("catalog-0")
	require.Equal(t, 1, d.waitForExit("catalog-0"))
	require.Contains(t, readFile(t, filepath.Join(d.directory, "catalog-0.log")), "the cluster version is "+nextVersion)
}
