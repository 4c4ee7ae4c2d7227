package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/release"
)

// rollNodes follows "Upgrade" in docs/operations.md. An empty binary is this release.
func (d *deployment) rollNodes(binary string, names ...string) {
	d.t.Helper()
	d.binary = binary
	for _, name := range names {
		d.runCommand("node", "check-stop", name, "--wait", "2m")
		d.restartNodes(name)
	}
}

func TestRollingUpgradeAndRollbackUnderLoad(t *testing.T) {
	t.Parallel()
	nextBinary, nextVersion := filepath.Join(t.TempDir(), "zorvane"), fmt.Sprint(release.MaxClusterVersion+1)
	build := exec.Command("go", "run", "./test/nextrelease", nextBinary, "-tags", "failpoints")
	build.Dir = "../.."
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)

	d := startDeployment(t, map[string]string{"COMPACTION_INTERVAL": "5s"})
	d.startNodes("compactor-1")
	requireRaiseRefused := func(outdatedNode string) {
		_, stderr, err := runWithTimeout(t, d.newCommand("cluster", "raise-version", nextVersion))
		require.Error(t, err)
		require.Regexp(t, "does not serve cluster version "+nextVersion+": .*"+outdatedNode, stderr)
	}
	allNodes := slices.Concat(metastoreNodes, objectStoreNodes, clientNodes)
	firstNodes := slices.DeleteFunc(slices.Clone(allNodes), func(name string) bool { return name != getRole(name)+"-0" })
	load := d.startLoad()

	d.rollNodes(nextBinary, allNodes...)
	requireRaiseRefused("compactor-1")
	d.rollNodes("", firstNodes...)
	requireRaiseRefused("queue-0")
	require.NoError(t, d.admin.Compact(t.Context()))
	stdout, stderr, err := runWithTimeout(t, d.newCommand("status", "--wait", "2m"))
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "nodes run different releases")
	for _, role := range []string{"queue", "object-store"} {
		require.Regexp(t, role+`-1 .* next\n`, stdout)
		require.NotRegexp(t, role+`-0 .* next\n`, stdout)
	}

	d.rollNodes(nextBinary, append(firstNodes, "compactor-1")...)
	_, stderr, err = runWithTimeout(t, d.newCommand("status", "--wait", "2m"))
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "zorvane cluster raise-version "+nextVersion)
	d.runCommand("cluster", "raise-version", nextVersion)
	require.Regexp(t, "CLUSTER VERSION +"+nextVersion, d.runCommand("status", "--wait", "2m"))

	// The previous release now refuses the cluster: by its saved view, as a metastore member, and with an empty disk.
	for _, name := range []string{"queue-0", "metastore-0", "writer-0"} {
		d.stopNode(name)
		if name == "writer-0" {
			require.NoError(t, os.RemoveAll(filepath.Join(d.directory, name)))
		}
		d.binary = ""
		d.startNode(name)
		require.Equal(t, 1, d.waitForExit(name), name)
		require.Regexp(t, "error: .*the cluster version is "+nextVersion+".*install a newer release", readFile(t, filepath.Join(d.directory, name+".log")))
		d.binary = nextBinary
		d.startNodes(name)
	}
	d.runCommand("node", "drain", "compactor-1") // This rewrites its record.
	load.finish()
	d.runCommand("verify", "--depth", "decode")

	store := d.connectMetastore()
	defer store.Close()
	_, err = store.LoadView(t.Context())
	require.ErrorContains(t, err, "format version is [127]", "the raise must have started the new format")
}
