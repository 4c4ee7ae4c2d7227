package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// getPreviousBinary returns the path of a build of the release of cluster version 2, or skips the test.
func getPreviousBinary(t *testing.T) string {
	path := os.Getenv("ZORVANE_PREVIOUS_BINARY")
	if path == "" {
		t.Skip("ZORVANE_PREVIOUS_BINARY does not name a build of the release of cluster version 2")
	}
	return path
}

func TestRollingUpgradeFromThePreviousReleaseUnderLoad(t *testing.T) {
	previousBinary := getPreviousBinary(t)
	t.Parallel()
	d := newDeployment(t)
	d.binary, d.usesBulkPath, d.environment["COMPACTION_INTERVAL"] = previousBinary, true, "5s"
	d.bootstrapCluster()
	d.startNodes("compactor-1")
	allNodes := slices.Concat(metastoreNodes, objectStoreNodes, clientNodes, []string{"compactor-1"})
	firstNodes := slices.DeleteFunc(slices.Clone(allNodes), func(name string) bool { return name != getRole(name)+"-0" })
	a := d.createAccount("retried")
	// Each step is followed by a retry of every earlier request of a.
	requireRetriesAreDropped := func() {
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
	_, stderr, err := runWithTimeout(t, d.newCommand("cluster", "raise-version", "3"))
	require.Error(t, err)
	require.Contains(t, stderr, "nodes_outdated")

	d.rollNodes("", firstNodes...)
	d.runCommand("cluster", "raise-version", "3")
	require.Regexp(t, "CLUSTER VERSION +3", d.runCommand("status", "--wait", "2m"))
	requireRetriesAreDropped()
	load.finish()
	d.runCommand("verify", "--depth", "decode")

	d.stopNode("catalog-0")
	d.binary = previousBinary
	d.startNode("catalog-0")
	require.Equal(t, 1, d.waitForExit("catalog-0"))
	require.Contains(t, readFile(t, filepath.Join(d.directory, "catalog-0.log")), "the cluster version is 3")
}
