package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ingestFile writes contents to app.log in directory, and runs `zorvane ingest` on it with a checkpoint in that directory.
func (n *tenant) ingestFile(t *testing.T, directory, contents string) {
	t.Helper()
	skipIfExternal(t)
	path := filepath.Join(directory, "app.log")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	binary, err := buildBinary()
	require.NoError(t, err)
	output, err := exec.Command(binary, "ingest", "--url", n.cluster.selectGateway(), "--key", n.key,
		"--checkpoint-dir", filepath.Join(directory, "checkpoints"), path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestIngestCommandStoresEachLineOnce(t *testing.T) {
	n, directory := getSharedCluster(t).createTenant(t, "command", nil), t.TempDir()
	for _, lineCount := range []int{25000, 25000, 25005} {
		n.ingestFile(t, directory, strings.Repeat("equal\n", lineCount))
	}
	n.ingestFile(t, t.TempDir(), strings.Repeat("equal\n", 25005))
	n.cluster.forceCompaction(t)
	require.Equal(t, 2*25005, n.countRows(t, "logs"))
}
